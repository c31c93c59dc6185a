/* Keeps calling the given ports of the lab's second host, from an address of the lab's router that drops the answers. */
#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    struct sockaddr_in own = {AF_INET, 0, {inet_addr("10.9.0.1")}}, host = {AF_INET, 0, {inet_addr("10.0.1.2")}};
    for (unsigned turn = 0;; turn++, usleep(200)) {
        int caller = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
        if (bind(caller, (struct sockaddr *)&own, sizeof own) != 0)
            return 1;
        host.sin_port = htons(atoi(argv[1 + turn % (argc - 1)]));
        connect(caller, (struct sockaddr *)&host, sizeof host);
        close(caller);
    }
}
