/* For LD_PRELOAD: gives the real libfabric the flaw that FLAW names, as an untried provider might have it. */
#include "libfabric_shim.h"

#include <signal.h>
#include <sys/eventfd.h>
#include <time.h>

static bool has(const char *flaw) {
    return !strcmp(getenv("FLAW"), flaw);
}

static void compute_for_4_s(int signal) {
    (void)signal;
    for (clock_t end = clock() + 4 * CLOCKS_PER_SEC; clock() < end;)
        continue;
}

/* Whether this is rank 1, and has begun to send to another. */
static bool is_due_to_spin;

static __typeof__(fi_tsend) *real_send_tagged;
static ssize_t send_tagged(struct fid_ep *ep, const void *data, size_t bytes, void *descriptor, fi_addr_t to,
                           uint64_t tag, void *context) {
    /* A process's first address is its own. */
    bool is_damaged = (has("damages_middling_messages") && bytes > 500 && bytes < 1000) ||
                      (has("damages_messages_to_others") && to > 0);
    if (has("crashes_between_nodes") && to > 0)
        abort();
    is_due_to_spin |= strstr(getenv("FLAW"), "spins") && to > 0 && !strcmp(getenv("PMI_RANK"), "1");
    while (is_due_to_spin && has("spins_in_a_send"))
        continue;
    static int sends;
    if (has("is_interrupted") && to > 0 && gettid() == getpid() && !strcmp(getenv("PMI_RANK"), "1") && ++sends == 10)
        signal(SIGUSR1, compute_for_4_s), raise(SIGUSR1);
    if (is_damaged)
        ((char *)data)[bytes - 1] ^= 1;
    /* Even on a busy machine, the receiver of a check's last message is asleep by then. */
    if (has("wakes_nobody") && to > 0 && bytes == 8)
        usleep(500000);
    return real_send_tagged(ep, data, bytes, descriptor, to, tag, context);
}

/* A receive that is to complete with what its buffer held before: the first of a long frame's messages. */
static struct fi_cq_msg_entry stale;
static void *stale_room;

static void **room_of(void *context) {
    static void *contexts[1024], *rooms[1024];
    int i = 0;
    while (contexts[i] && contexts[i] != context)
        i++;
    return contexts[i] = context, &rooms[i];
}

static __typeof__(fi_cq_read) *real_read_queue;
static ssize_t read_queue(struct fid_cq *queue, void *room, size_t most) {
    enum { FULL_MESSAGE_BYTES = (16 << 10) + 256 };
    struct fi_cq_msg_entry *entries = room;
    if (stale.op_context && *getenv("STAGE") == '2')
        return entries[0] = stale, stale.op_context = NULL, 1;
    ssize_t count = real_read_queue(queue, room, most);
    for (ssize_t i = 0; i < count; i++)
        if (*getenv("STAGE") == '1' && !stale.len && entries[i].len == FULL_MESSAGE_BYTES)
            stale.len = FULL_MESSAGE_BYTES, stale_room = *room_of(entries[i].op_context);
    return count;
}

/* The `cxi` provider has tags of 48 bits, and refuses to ignore any other. */
static __typeof__(fi_trecv) *real_receive_tagged;
static ssize_t receive_tagged(struct fid_ep *ep, void *room, size_t bytes, void *descriptor, fi_addr_t from,
                              uint64_t tag, uint64_t ignored, void *context) {
    if (has("has_short_tags") && (tag | ignored) >> 48)
        return -FI_EINVAL;
    if (has("repeats_a_message"))
        *room_of(context) = room;
    if (room == stale_room)
        return stale_room = NULL, stale.op_context = context, 0;
    return real_receive_tagged(ep, room, bytes, descriptor, from, tag, ignored, context);
}

static ssize_t (*real_refuse_to_cancel)(fid_t, void *);
static ssize_t refuse_to_cancel(fid_t ep, void *context) {
    (void)ep, (void)context;
    return 0;
}

static int (*real_crash)(fid_t);
static int crash(fid_t ep) {
    (void)ep;
    abort();
}

static __typeof__(fi_endpoint) *real_open_endpoint;
static int open_endpoint(struct fid_domain *domain, struct fi_info *info, struct fid_ep **ep, void *context) {
    if (has("aborts"))
        abort();
    if (has("exits"))
        exit(EXIT_FAILURE);
    int code = has("has_no_endpoints") ? -FI_ENOSPC : real_open_endpoint(domain, info, ep, context);
    if (code)
        return code;
    PATCH((*ep)->tagged, send, send_tagged);
    PATCH((*ep)->tagged, recv, receive_tagged);
    /* As `ofi_rxm` behaves on verbs while long messages are arriving. */
    if (has("crashes_if_closed_while_receiving")) {
        PATCH((*ep)->ops, cancel, refuse_to_cancel);
        PATCH((*ep)->fid.ops, close, crash);
    }
    return 0;
}

static int (*real_give_silent_descriptor)(fid_t, int, void *);
static int give_silent_descriptor(fid_t queue, int command, void *descriptor) {
    if (command != FI_GETWAIT)
        return real_give_silent_descriptor(queue, command, descriptor);
    *(int *)descriptor = eventfd(0, EFD_CLOEXEC);
    return 0;
}

static __typeof__(fi_cq_read) *real_read_or_spin;
static ssize_t read_or_spin(struct fid_cq *queue, void *room, size_t most) {
    for (volatile bool spins = is_due_to_spin; spins;)
        continue;
    return real_read_or_spin(queue, room, most);
}

static __typeof__(fi_cq_open) *real_open_queue;
static int open_queue(struct fid_domain *domain, struct fi_cq_attr *attr, struct fid_cq **queue, void *context) {
    int code = real_open_queue(domain, attr, queue, context);
    if (!code && has("repeats_a_message"))
        PATCH((*queue)->ops, read, read_queue);
    if (!code && has("spins_in_a_read"))
        PATCH((*queue)->ops, read, read_or_spin);
    if (!code && has("wakes_nobody"))
        PATCH((*queue)->fid.ops, control, give_silent_descriptor);
    return code;
}

static __typeof__(fi_domain) *real_open_domain;
static int open_domain(struct fid_fabric *fabric, struct fi_info *info, struct fid_domain **domain, void *context) {
    int code = real_open_domain(fabric, info, domain, context);
    if (!code) {
        PATCH((*domain)->ops, endpoint, open_endpoint);
        PATCH((*domain)->ops, cq_open, open_queue);
    }
    return code;
}

static __typeof__(fi_fabric) *real_open_fabric;
static int open_fabric(struct fi_fabric_attr *attr, struct fid_fabric **fabric, void *context) {
    int code = real_open_fabric(attr, fabric, context);
    if (!code)
        PATCH((*fabric)->ops, domain, open_domain);
    return code;
}

static __typeof__(fi_getinfo) *real_get_info;
static int get_info(uint32_t version, const char *node, const char *service, uint64_t flags,
                    const struct fi_info *hints, struct fi_info **list) {
    int code = real_get_info(version, node, service, flags, hints, list);
    for (struct fi_info *info = code ? NULL : *list; info; info = info->next)
        info->ep_attr->mem_tag_format = 0xaaaaaaaaaaaa;
    return code;
}

void *dlvsym(void *library, const char *name, const char *version) {
    void *symbol = ((__typeof__(dlvsym) *)dlsym(RTLD_NEXT, "dlvsym"))(library, name, version);
    if (has("has_short_tags") && !strcmp(name, "fi_getinfo"))
        return real_get_info = symbol, get_info;
    if (strcmp(name, "fi_fabric"))
        return symbol;
    real_open_fabric = symbol;
    return open_fabric;
}
