// C++'s part of tests/programs/saving.c. One stream is static and the other is on the heap.
#include <fstream>
#include <iostream>

static std::ofstream &stream(int file) {
    static std::ofstream first("fort.10"), *second = new std::ofstream("fort.11");
    return file == 0 ? first : *second;
}

extern "C" void put(int file) { stream(file) << "line\n"; }
extern "C" void flush_file(int file) { stream(file).flush(); }
extern "C" void read_for_ever() { std::cin.get(); }
