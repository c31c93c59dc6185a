// C++'s part of tests/programs/saving.c. One stream is static and the other is on the heap.
#include <fstream>
#include <iostream>
#include <sys/mman.h>
#include <unistd.h>

static std::ofstream &stream(int file) {
    static std::ofstream first("fort.10"), *second = new std::ofstream("fort.11");
    return file == 0 ? first : *second;
}

extern "C" void put(int file) { stream(file) << "line\n"; }
extern "C" void put_bytes(const char *bytes, long count) { stream(0).write(bytes, count); }
extern "C" void put_wide() { *new std::wofstream("fort.10") << L"line\n"; }
extern "C" void flush_file(int file) { stream(file).flush(); }
extern "C" void read_for_ever() { std::cin.get(); }

// Its text goes to the file by way of `overflow`, which then leaves the buffer to the library.
struct Mirror : std::filebuf {
    int overflow(int next) override {
        if (pptr() > pbase())
            stream(0).write(pbase(), pptr() - pbase()).flush(), before_the_librarys_overflow();
        return std::filebuf::overflow(next);
    }
    void (*before_the_librarys_overflow)();
};

extern "C" void put_through_a_mirror(void (*callback)()) {
    auto *mirror = new Mirror;
    mirror->before_the_librarys_overflow = callback;
    mirror->open("/dev/null", std::ios::out);
    mirror->sputn("line\n", 5);
    mirror->pubsync();
}

// The other buffer lies across two pages. The swap faults once it has exchanged the text, but not yet the files.
extern "C" void crash_in_swap() {
    long page = sysconf(_SC_PAGESIZE);
    auto *pages = (char *)mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    auto *other = new (pages + page - sizeof(std::streambuf)) std::filebuf;
    other->open("/dev/null", std::ios::out);
    other->sputn("junk\n", 5);
    mprotect(pages + page, page, PROT_READ);
    other->swap(*stream(0).rdbuf());
}
