// Records in C++'s streams, wherever those lie.
#include <fstream>
#include <iostream>
#include <string>
#include <thread>
#include <unistd.h>
#include <vector>

#include "records.h"

namespace {
struct Derived : std::filebuf {};

// A stream among a model's arrays is the last that a search comes to.
struct Large {
    char before[40 << 20] = {1};
    std::ofstream stream;
};

std::string kind;
std::vector<std::ofstream> moving;
std::wofstream wide;
Derived derived;
std::ostream *series;

// Keeps its thread inside the library.
struct Stuck : std::streambuf {
    int overflow(int) override {
        for (volatile int turn = 0;; turn = turn ^ 1) {}
    }
};
}

void open_series(const char *variant, int step) {
    kind = variant;
    std::ofstream("series", std::ios::app).close();
    MUST(truncate("series", 3 * step) == 0);
    if (kind == "wide") wide.open("series", std::ios::app);
    if (kind == "moving") moving.clear(), moving.emplace_back("series", std::ios::app);
    if (kind == "derived") series = new std::ostream(derived.open("series", std::ios::app));
    if (kind == "plain" || kind == "stuck") series = new std::ofstream("series", std::ios::app);
    if (kind == "early") series = new std::ofstream("series");
    if (kind == "large") {
        auto *large = new Large;
        large->stream.open("series", std::ios::app), series = &large->stream;
    }
    if (kind == "cout") {
        std::ios::sync_with_stdio(false);
        MUST(freopen("series", "a", stdout));
        series = &std::cout;
    }
    if (kind == "stuck") std::thread([] { std::ostream(new Stuck).put('x'); }).detach(), usleep(200000);
}

void put_record(int step) {
    std::string line = std::to_string(101 + step).substr(1) + "\n";
    if (kind == "moving") moving.reserve(moving.capacity() + 1), series = &moving[0];
    if (kind == "early") series->seekp(3 * step);
    if (kind == "wide") wide << line.c_str();
    else *series << line;
}

void use_library() {
    series->flush();
}

void close_series() {
    if (kind == "wide") wide.close();
    else series->flush();
    if (kind == "cout") MUST(dup2(2, 1) == 1);
}

void read_series(int records[STEPS]) {
    std::ifstream file("series");
    for (int step = 0; step < STEPS; step++) MUST(file >> records[step]);
    MUST(!(file >> records[0]));
}
