/* A program puts a pipe on a descriptor that stdio owns, and gets stdio's text. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    FILE *log = fopen("log", "w");
    int own[2];
    char text[8] = "";
    fputs("line\n", log);
    if (pipe(own) || dup2(own[1], fileno(log)) < 0 || fflush(log) || read(own[0], text, sizeof text - 1) < 0)
        return 1;
    printf("the pipe got: %s", text);
}
