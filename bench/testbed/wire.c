/* The network between the testbed's hosts: a switch over TAP devices.
 *
 * usage: wire HOSTS DELAY_US MBIT PACKETS_PER_S LOSS_PERCENT EXPRESS_DSCP [CPU...]
 *
 * It spins on each CPU. With none it sleeps between packets, and shares the hosts' cores as a tunnel does.
 *
 * Every packet is delayed, and each host's incoming link is limited in bits and in packets behind a
 * finite buffer, so incast costs what it does on a real switch. The outgoing limit is the kernel's.
 * Single frames of the class EXPRESS_DSCP (-1 for none) pass that queue, as on a switch with priorities.
 * Commands on stdin, where -1 means any host:  cut FROM TO | heal | flip PACKETS | stats
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_HOSTS = 250, MAX_PACKET = 1 << 17, PORT_BUFFER = 4 << 20, FRAME = 9100, UDP = 17 };
enum {
    IP = sizeof(struct virtio_net_hdr) + 14,
    TRAFFIC_CLASS = IP + 1,
    PROTOCOL = IP + 9,
    LAST_BYTE_OF_DESTINATION = IP + 19
};

typedef struct Packet {
    struct Packet *next;
    uint64_t due;
    size_t length;
    unsigned char bytes[];
} Packet;

typedef struct {
    _Alignas(128) Packet *head, *tail;
    uint64_t busy_until;
    _Atomic uint64_t next_due;
} Queue;

typedef struct {
    _Alignas(128) pthread_spinlock_t lock;
    Queue ordinary, express;
    _Alignas(128) uint64_t packets, datagrams, bytes, dropped;
    unsigned short dice[3];
    int tap;
} Port;

static Port ports[MAX_HOSTS];
static atomic_bool cut[MAX_HOSTS][MAX_HOSTS];
static atomic_int flips;
static int hosts, threads, express_class;
static uint64_t delay_ns;
static double ns_per_byte, ns_per_packet, loss;

static uint64_t now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000ull + t.tv_nsec;
}

/* Queues the packet behind its class's backlog; false if the port's buffer is full. */
static int enqueue(Port *port, Packet *packet, uint64_t sent) {
    int is_express =
        express_class >= 0 && packet->bytes[TRAFFIC_CLASS] >> 2 == express_class && packet->length <= FRAME;
    Queue *queue = is_express ? &port->express : &port->ordinary;
    double takes =
        packet->length * ns_per_byte > ns_per_packet ? packet->length * ns_per_byte : ns_per_packet;
    pthread_spin_lock(&port->lock);
    int waits_for_a_frame = is_express && port->ordinary.busy_until > sent;
    uint64_t start = sent + waits_for_a_frame * FRAME / 2 * ns_per_byte;
    if (queue->busy_until > start)
        start = queue->busy_until;
    int fits = start - sent <= PORT_BUFFER * ns_per_byte;
    if (fits) {
        port->ordinary.busy_until += waits_for_a_frame * (uint64_t)takes;
        queue->busy_until = start + takes;
        packet->due = queue->busy_until + delay_ns;
        packet->next = NULL;
        if (queue->head)
            queue->tail->next = packet;
        else
            queue->head = packet, queue->next_due = packet->due;
        queue->tail = packet;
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
    if (to < 0 || to >= hosts)
        return;
    if (cut[from][to])
        return (void)port->dropped++;
    if (loss > 0 && erand48(port->dice) < loss)
        return (void)port->dropped++;
    /* Checksums are offloaded, so this is damage that TCP does not notice. */
    if (length > 4096 && flips > 0 && flips-- > 0)
        scratch[length / 2] ^= 0x10;
    Packet *packet = malloc(sizeof *packet + length);
    packet->length = length;
    memcpy(packet->bytes, scratch, length);
    port->packets++;
    port->datagrams += scratch[PROTOCOL] == UDP;
    port->bytes += length;
    if (!enqueue(&ports[to], packet, sent))
        port->dropped++, free(packet);
}

static void deliver(Port *port) {
    uint64_t time = now();
    Queue *queue = port->express.next_due <= time ? &port->express : &port->ordinary;
    if (queue->next_due > time)
        return;
    pthread_spin_lock(&port->lock);
    Packet *packet = queue->head;
    queue->head = packet->next;
    queue->next_due = queue->head ? queue->head->due : UINT64_MAX;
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

/* Serves all hosts, and sleeps while nothing is due. */
static void *forward_and_sleep(void *unused) {
    unsigned char *scratch = malloc(MAX_PACKET);
    struct pollfd taps[MAX_HOSTS];
    for (int host = 0; host < hosts; host++)
        taps[host] = (struct pollfd){.fd = ports[host].tap, .events = POLLIN};
    for (;;) {
        uint64_t time = now(), due = time + 999999999;
        for (Port *port = ports; port < ports + hosts; port++) {
            due = port->ordinary.next_due < due ? port->ordinary.next_due : due;
            due = port->express.next_due < due ? port->express.next_due : due;
        }
        ppoll(taps, hosts, &(struct timespec){.tv_nsec = due > time ? due - time : 0}, NULL);
        for (int host = 0; host < hosts; host++) {
            if (taps[host].revents)
                collect(host, scratch);
            deliver(&ports[host]);
        }
    }
    return unused;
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
    uint64_t packets = 0, datagrams = 0, bytes = 0, dropped = 0;
    for (Port *port = ports; port < ports + hosts; port++)
        packets += port->packets, datagrams += port->datagrams, bytes += port->bytes,
            dropped += port->dropped;
    printf("wire packets=%lu udp=%lu mib=%.1f dropped=%lu\n", packets, datagrams, bytes / 1048576.0, dropped);
}

int main(int argc, char **argv) {
    if (argc < 7 || (hosts = atoi(argv[1])) < 1 || hosts > MAX_HOSTS)
        return fprintf(
                   stderr,
                   "usage: wire HOSTS(1-%d) DELAY_US MBIT PACKETS_PER_S LOSS_PERCENT EXPRESS_DSCP [CPU...]\n",
                   MAX_HOSTS),
               2;
    delay_ns = atof(argv[2]) * 1000;
    ns_per_byte = 8000 / atof(argv[3]);
    ns_per_packet = 1e9 / atof(argv[4]);
    loss = atof(argv[5]) / 100;
    express_class = atoi(argv[6]);
    threads = argc - 7;
    for (int host = 0; host < hosts; host++) {
        pthread_spin_init(&ports[host].lock, PTHREAD_PROCESS_PRIVATE);
        ports[host].ordinary.next_due = ports[host].express.next_due = UINT64_MAX;
        ports[host].dice[1] = host;
        ports[host].tap = open_tap(host);
    }
    pthread_t thread;
    if (threads == 0)
        pthread_create(&thread, NULL, forward_and_sleep, NULL);
    for (intptr_t t = 0; t < threads; t++) {
        cpu_set_t cpu;
        CPU_ZERO(&cpu);
        CPU_SET(atoi(argv[7 + t]), &cpu);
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
