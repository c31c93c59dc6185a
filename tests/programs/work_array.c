/* The cases of agent.c, in a program that gives each thread a work array, as OpenMP's threadprivate does. */
#include "agent.c"

__attribute__((used, retain)) _Thread_local double work[500000];
