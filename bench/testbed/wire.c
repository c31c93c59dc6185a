/* The network between the testbed's hosts: a switch over TAP devices.
 *
 * usage: wire HOSTS DELAY_US MBIT CPU...       (one spinning thread per CPU)
 *
 * Every packet is delayed, and each host's incoming link is limited to MBIT behind a finite
 * buffer, so incast costs what it does on a real switch. The outgoing limit is the kernel's.
 * Commands on stdin, where -1 means any host:  cut FROM TO | heal | flip PACKETS | stats
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_HOSTS = 250, MAX_PACKET = 1 << 17, PORT_BUFFER = 4 << 20 };
enum { IP = sizeof(struct virtio_net_hdr) + 14, LAST_BYTE_OF_DESTINATION = IP + 19 };

typedef struct Packet {
    struct Packet *next;
    uint64_t due;
    size_t length;
    unsigned char bytes[];
} Packet;

typedef struct {
    _Alignas(128) pthread_spinlock_t lock;
    Packet *head, *tail;
    uint64_t busy_until;
    _Atomic uint64_t next_due;
    _Alignas(128) uint64_t packets, bytes, dropped;
    int tap;
} Port;

static Port ports[MAX_HOSTS];
static atomic_bool cut[MAX_HOSTS][MAX_HOSTS];
static atomic_int flips;
static int hosts, threads;
static uint64_t delay_ns;
static double ns_per_byte;

static uint64_t now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000ull + t.tv_nsec;
}

/* Queues the packet behind the port's backlog; false if the port's buffer is full. */
static int enqueue(Port *port, Packet *packet, uint64_t sent) {
    pthread_spin_lock(&port->lock);
    uint64_t start = port->busy_until > sent ? port->busy_until : sent;
    int fits = start - sent <= PORT_BUFFER * ns_per_byte;
    if (fits) {
        port->busy_until = start + packet->length * ns_per_byte;
        packet->due = port->busy_until + delay_ns;
        packet->next = NULL;
        if (port->head)
            port->tail->next = packet;
        else
            port->head = packet, port->next_due = packet->due;
        port->tail = packet;
    }
    pthread_spin_unlock(&port->lock);
    return fits;
}

static void collect(int from, unsigned char *scratch) {
    Port *port = &ports[from];
    ssize_t length = read(port->tap, scratch, MAX_PACKET);
    if (length <= LAST_BYTE_OF_DESTINATION || scratch[IP] >> 4 != 4)
        return;
    uint64_t sent = now();
    int to = scratch[LAST_BYTE_OF_DESTINATION] - 1;
    if (to < 0 || to >= hosts || cut[from][to])
        return;
    /* Checksums are offloaded, so this is damage that TCP does not notice. */
    if (length > 4096 && flips > 0 && flips-- > 0)
        scratch[length / 2] ^= 0x10;
    Packet *packet = malloc(sizeof *packet + length);
    packet->length = length;
    memcpy(packet->bytes, scratch, length);
    port->packets++;
    port->bytes += length;
    if (!enqueue(&ports[to], packet, sent))
        port->dropped++, free(packet);
}

static void deliver(Port *port) {
    if (port->next_due > now())
        return;
    pthread_spin_lock(&port->lock);
    Packet *packet = port->head;
    port->head = packet->next;
    port->next_due = port->head ? port->head->due : UINT64_MAX;
    pthread_spin_unlock(&port->lock);
    if (write(port->tap, packet->bytes, packet->length) < 0)
        port->dropped++;
    free(packet);
}

static void *forward(void *first) {
    unsigned char *scratch = malloc(MAX_PACKET);
    for (;;)
        for (int host = (intptr_t)first; host < hosts; host += threads) {
            collect(host, scratch);
            deliver(&ports[host]);
        }
    return NULL;
}

static int open_tap(int host) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
    snprintf(request.ifr_name, IFNAMSIZ, "tap%d", host % MAX_HOSTS);
    int tap = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (tap < 0 || ioctl(tap, TUNSETIFF, &request) || ioctl(tap, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4))
        perror("wire: /dev/net/tun"), exit(1);
    return tap;
}

static void set_cut(int from, int to, int value) {
    for (int a = 0; a < hosts; a++)
        for (int b = 0; b < hosts; b++)
            if ((from < 0 || a == from) && (to < 0 || b == to))
                cut[a][b] = value;
}

static void print_stats(void) {
    uint64_t packets = 0, bytes = 0, dropped = 0;
    for (int host = 0; host < hosts; host++)
        packets += ports[host].packets, bytes += ports[host].bytes, dropped += ports[host].dropped;
    printf("wire packets=%lu mib=%.1f dropped=%lu\n", packets, bytes / 1048576.0, dropped);
}

int main(int argc, char **argv) {
    if (argc < 5 || (hosts = atoi(argv[1])) < 1 || hosts > MAX_HOSTS)
        return fprintf(stderr, "usage: wire HOSTS(1-%d) DELAY_US MBIT CPU...\n", MAX_HOSTS), 2;
    delay_ns = atof(argv[2]) * 1000;
    ns_per_byte = 8000 / atof(argv[3]);
    threads = argc - 4;
    for (int host = 0; host < hosts; host++) {
        pthread_spin_init(&ports[host].lock, PTHREAD_PROCESS_PRIVATE);
        ports[host].next_due = UINT64_MAX;
        ports[host].tap = open_tap(host);
    }
    for (intptr_t t = 0; t < threads; t++) {
        pthread_t thread;
        cpu_set_t cpu;
        CPU_ZERO(&cpu);
        CPU_SET(atoi(argv[4 + t]), &cpu);
        pthread_create(&thread, NULL, forward, (void *)t);
        pthread_setaffinity_np(thread, sizeof cpu, &cpu);
    }
    setlinebuf(stdout);
    puts("ready");
    char line[80];
    for (int a, b; fgets(line, sizeof line, stdin);) {
        if (sscanf(line, "cut %d %d", &a, &b) == 2)
            set_cut(a, b, 1);
        else if (sscanf(line, "flip %d", &a) == 1)
            flips = a;
        else if (!strcmp(line, "heal\n"))
            set_cut(-1, -1, 0);
        else if (!strcmp(line, "stats\n"))
            print_stats();
    }
    return 0;
}
