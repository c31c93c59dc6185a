int rate(void) { return RATE; }
