/* switch HOSTS DELAY_MS LIMIT: joins tun1..tunN, whose addresses end in their numbers. It has no limit on rates.
   Once the file `reroute` exists, packets between hosts 1 and 2 take DELAY_MS more, and those over LIMIT bytes are lost.
   With DELAY_LASTS=SECONDS the delay ends again. */
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
static struct { double due; int to, bytes; unsigned char data[1600]; } held[16384];
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
int main(int argc, char **argv) {
    double rerouted_at = 0, lasts = getenv("DELAY_LASTS") ? atof(getenv("DELAY_LASTS")) : 1e9;
    int hosts = atoi(argv[1]), limit = atoi(argv[3]), is_rerouted = 0;
    unsigned short head = 0, tail = 0;
    struct pollfd tun[9];
    for (int i = 0; i < hosts; i++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        sprintf(request.ifr_name, "tun%d", i + 1);
        tun[i] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
        if (ioctl(tun[i].fd, TUNSETIFF, &request)) return perror("tun"), 1;
    }
    for (;;) {
        poll(tun, hosts, 1);
        if (!is_rerouted && !access("reroute", F_OK)) is_rerouted = 1, rerouted_at = now();
        double delay = now() < rerouted_at + lasts ? atof(argv[2]) / 1000 : 0;
        for (int from = 0; from < hosts; from++)
            for (int bytes; (bytes = read(tun[from].fd, held[tail].data, 1600)) > 0;) {
                int to = held[tail].data[19] - 1;
                if (held[tail].data[0] >> 4 != 4 || to < 0 || to >= hosts) continue;
                if (!is_rerouted || from + to != 1) (void)!write(tun[to].fd, held[tail].data, bytes);
                else if (bytes <= limit)
                    held[tail].due = now() + delay, held[tail].to = to, held[tail].bytes = bytes, tail = (tail + 1) % 16384;
            }
        for (; head != tail && held[head].due <= now(); head = (head + 1) % 16384)
            (void)!write(tun[held[head].to].fd, held[head].data, held[head].bytes);
    }
}
