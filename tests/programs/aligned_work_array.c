/* The cases of agent.c, in a program whose threads each have a work array that may lie in a huge page. */
#include "agent.c"

__attribute__((used, retain, aligned(2 << 20))) _Thread_local char work[1000001];
