// C++'s part of tests/programs/saving.c. One stream is static and the other is on the heap.
#include <algorithm>
#include <fstream>
#include <iostream>
#include <sys/mman.h>
#include <unistd.h>

static std::ofstream &stream(int file) {
    static std::ofstream first("fort.10"), *second = new std::ofstream("fort.11");
    return file == 0 ? first : *second;
}

extern "C" void put(int file) { stream(file) << "line\n"; }
extern "C" void put_wide() { *new std::wofstream("fort.10") << L"line\n"; }
extern "C" void flush_file(int file) { stream(file).flush(); }
extern "C" void read_for_ever() { std::cin.get(); }

// Leaves the text as it is, but passes it on to the first file.
struct Mirror : std::codecvt<char, char, mbstate_t> {
    bool do_always_noconv() const noexcept override { return false; }
    result do_out(mbstate_t &, const char *text, const char *end, const char *&next, char *out, char *,
                  char *&out_next) const override {
        next = end, out_next = std::copy(text, end, out);
        stream(0).write(text, end - text).flush();
        callback();
        return ok;
    }
    void (*callback)();
};

extern "C" void put_through_a_facet(void (*callback)()) {
    auto *mirror = new Mirror;
    mirror->callback = callback;
    auto *buffer = new std::filebuf;
    buffer->pubimbue(std::locale(std::locale(), mirror));
    buffer->open("/dev/null", std::ios::out);
    buffer->sputn("line\n", 5);
    buffer->pubsync();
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
