/* For LD_PRELOAD: has libfabric's `net` provider, on loopback, pose as `cxi` or `efa` with four cards, and enforces the rules that
 * their manuals and source give. A broken rule aborts. As a process closes its endpoint, it prints what it has asked of its card.
 * With OVERRUN set, rank 1's queue overflows once, and loses its completions. */
#include "libfabric_shim.h"

#include <rdma/providers/fi_prov.h>
#include <stdio.h>

enum { CARDS = 4, CXI_INJECT_BYTES = 192, EFA_INJECT_BYTES = 8000, CXI_TAG_BITS = 48, DEFAULT_UNIVERSE = 1024 };

static void *library;
static struct fi_provider pose;
static struct fi_info *truth;
static int card, endpoints, unread_events;
static long sent_bytes, sends, maps;
static bool has_cache, has_event_queue;
static const char *pool, *pool_end;

#define REAL(name) ((__typeof__(name) *)dlsym(library, #name))

static void require(bool rule, const char *text) {
    if (!rule)
        fprintf(stderr, "%s: %s\n", pose.name, text), abort();
}

static bool is(const char *name) {
    return !strcmp(pose.name, name);
}

/* A variable, read as a provider reads it. `owner` is null for those of libfabric's core. */
static size_t number(struct fi_provider *owner, const char *name, size_t otherwise) {
    if (owner)
        REAL(fi_param_define)(owner, name, FI_PARAM_SIZE_T, "for a test");
    REAL(fi_param_get)(owner, name, &otherwise);
    return otherwise;
}

/* `cxi` ignores descriptors, and has the driver map what its cache lacks. EFA reaches only registered memory. */
static void reach(const char *start, size_t bytes) {
    bool is_registered = start >= pool && start + bytes <= pool_end;
    require(is_registered || is("cxi"), "a buffer is not registered");
    maps += is("cxi") && !(is_registered && has_cache);
}

/* Such as a handshake with a node that has just gone. */
static void fail_without_an_operation(void) {
    require(has_event_queue || is("cxi"), "an error, and no event queue");
    unread_events += is("efa");
}

static ssize_t count_send(size_t bytes, ssize_t code) {
    if (!code && (sent_bytes += bytes, ++sends == 1))
        fail_without_an_operation();
    return code;
}

static __typeof__(fi_tsend) *real_send_tagged;
static ssize_t send_tagged(struct fid_ep *ep, const void *data, size_t bytes, void *descriptor, fi_addr_t to,
                           uint64_t tag, void *context) {
    require(is("efa") || !(tag >> CXI_TAG_BITS), "a tag is too long");
    if (is("efa") || bytes > CXI_INJECT_BYTES)
        reach(data, bytes);
    return count_send(bytes, real_send_tagged(ep, data, bytes, descriptor, to, tag, context));
}

/* `net` injects too little, so this sends a copy, whose completion `read_queue` takes out. */
static __typeof__(fi_tinject) *real_inject;
static const uintptr_t INJECTED = 1;
static ssize_t inject(struct fid_ep *ep, const void *data, size_t bytes, fi_addr_t to, uint64_t tag) {
    require(bytes <= (is("cxi") ? CXI_INJECT_BYTES : EFA_INJECT_BYTES), "too much is injected");
    char *copy = memcpy(malloc(bytes), data, bytes);
    ssize_t code = real_send_tagged(ep, copy, bytes, NULL, to, tag, copy + INJECTED);
    if (code)
        free(copy);
    return count_send(bytes, code);
}

static __typeof__(fi_trecv) *real_receive_tagged;
static ssize_t receive_tagged(struct fid_ep *ep, void *room, size_t bytes, void *descriptor, fi_addr_t from,
                              uint64_t tag, uint64_t ignored, void *context) {
    require(is("efa") || !((tag | ignored) >> CXI_TAG_BITS), "a tag is too long");
    reach(room, bytes);
    return real_receive_tagged(ep, room, bytes, descriptor, from, tag, ignored, context);
}

static int (*real_bind_endpoint)(fid_t, fid_t, uint64_t);
static int bind_endpoint(fid_t ep, fid_t other, uint64_t flags) {
    has_event_queue |= other->fclass == FI_CLASS_EQ;
    return real_bind_endpoint(ep, other, flags);
}

static int (*real_close_endpoint)(fid_t);
static int close_endpoint(fid_t ep) {
    dprintf(STDERR_FILENO, "card %d of rank %s: %ld bytes, %ld maps, %d unread\n", card, getenv("PMI_RANK"), sent_bytes,
            maps, unread_events);
    endpoints--;
    return real_close_endpoint(ep);
}

static __typeof__(fi_endpoint) *real_open_endpoint;
static int open_endpoint(struct fid_domain *domain, struct fi_info *info, struct fid_ep **ep, void *context) {
    /* `net` opens its connections in the same way. */
    if (info->ep_attr->type != FI_EP_RDM)
        return real_open_endpoint(domain, info, ep, context);
    /* An EFA card has 256 queue pairs, and a Slingshot card 511 ids. */
    require(++endpoints == 1, "a node's ranks cannot each have two endpoints");
    size_t buffer_bytes = is("cxi") ? 3 * number(&pose, "oflow_buf_size", 12 << 20)
                                    : (number(&pose, "rx_size", 8192) + number(&pose, "tx_size", 4096)) * 9000;
    require(buffer_bytes <= 12 << 20, "an endpoint's buffers take over 12 MiB");
    int code = real_open_endpoint(domain, truth, ep, context);
    if (code)
        return code;
    PATCH((*ep)->tagged, send, send_tagged);
    PATCH((*ep)->tagged, inject, inject);
    PATCH((*ep)->tagged, recv, receive_tagged);
    PATCH((*ep)->fid.ops, bind, bind_endpoint);
    PATCH((*ep)->fid.ops, close, close_endpoint);
    return 0;
}

static __typeof__(fi_cq_read) *real_read_queue;
static ssize_t read_queue(struct fid_cq *queue, void *room, size_t most) {
    static struct fid_cq *overrun;
    struct fi_cq_msg_entry *entries = room;
    ssize_t count = real_read_queue(queue, room, most), kept = 0;
    for (ssize_t i = 0; i < count; i++)
        if ((uintptr_t)entries[i].op_context & INJECTED)
            free((char *)entries[i].op_context - INJECTED);
        else
            entries[kept++] = entries[i];
    require(count != -FI_EAVAIL || has_event_queue || is("cxi"), "a peer has failed, and there is no event queue");
    if (getenv("OVERRUN") && !strcmp(getenv("PMI_RANK"), "1") && sent_bytes > 2000000 && !overrun)
        overrun = queue, endpoints--; /* Its receives never end, so it can only be abandoned. */
    return queue == overrun ? -FI_EOVERRUN : count < 0 ? count : kept ? kept : -FI_EAGAIN;
}

static __typeof__(fi_cq_open) *real_open_queue;
static int open_queue(struct fid_domain *domain, struct fi_cq_attr *attr, struct fid_cq **queue, void *context) {
    int code = attr->wait_obj == FI_WAIT_NONE ? real_open_queue(domain, attr, queue, context) : -FI_ENOSYS;
    if (!code)
        PATCH((*queue)->ops, read, read_queue);
    return code;
}

static __typeof__(((struct fi_ops_mr *)0)->reg) real_register_pool;
static int register_pool(fid_t domain, const void *start, size_t bytes, uint64_t access, uint64_t offset,
                         uint64_t key, uint64_t flags, struct fid_mr **region, void *context) {
    pool = start, pool_end = pool + bytes;
    return real_register_pool(domain, start, bytes, access, offset, key, flags, region, context);
}

static __typeof__(fi_domain) *real_open_domain;
static int open_domain(struct fid_fabric *fabric, struct fi_info *info, struct fid_domain **domain, void *context) {
    char *monitor = "";
    REAL(fi_param_get)(NULL, "mr_cache_monitor", &monitor);
    has_cache = number(NULL, "mr_cache_max_count", 1) && strcmp(monitor, "disabled");
    if (is("cxi") && !has_cache && *monitor && strcmp(monitor, "disabled"))
        return -FI_ENOSPC;
    require(is("efa") || number(NULL, "universe_size", DEFAULT_UNIVERSE) >= DEFAULT_UNIVERSE, "flow control lacks room");
    require(!getenv("RDMAV_FORK_SAFE") || !getenv("FI_EFA_USE_HUGE_PAGE"), "huge pages are not safe across a fork");
    card = atoi(info->domain_attr->name + strlen(pose.name));
    int code = real_open_domain(fabric, truth, domain, context);
    if (!code) {
        PATCH((*domain)->ops, endpoint, open_endpoint);
        PATCH((*domain)->ops, cq_open, open_queue);
        PATCH((*domain)->mr, reg, register_pool);
    }
    return code;
}

static __typeof__(fi_eq_read) *real_read_event;
static ssize_t read_event(struct fid_eq *queue, uint32_t *kind, void *room, size_t bytes, uint64_t flags) {
    return unread_events ? -FI_EAVAIL : real_read_event(queue, kind, room, bytes, flags);
}

static __typeof__(fi_eq_readerr) *real_read_error;
static ssize_t read_error(struct fid_eq *queue, struct fi_eq_err_entry *entry, uint64_t flags) {
    if (!unread_events)
        return real_read_error(queue, entry, flags);
    unread_events--, entry->err = FI_EHOSTUNREACH;
    return sizeof *entry;
}

static __typeof__(fi_eq_open) *real_open_events;
static int open_events(struct fid_fabric *fabric, struct fi_eq_attr *attr, struct fid_eq **queue, void *context) {
    int code = real_open_events(fabric, attr, queue, context);
    if (!code) {
        PATCH((*queue)->ops, read, read_event);
        PATCH((*queue)->ops, readerr, read_error);
    }
    return code;
}

static __typeof__(fi_fabric) *real_open_fabric;
static int open_fabric(struct fi_fabric_attr *attr, struct fid_fabric **fabric, void *context) {
    (void)attr;
    int code = real_open_fabric(truth->fabric_attr, fabric, context);
    if (!code) {
        PATCH((*fabric)->ops, domain, open_domain);
        PATCH((*fabric)->ops, eq_open, open_events);
    }
    return code;
}

static __typeof__(fi_getinfo) *real_get_info;
static int get_info(uint32_t version, const char *node, const char *service, uint64_t flags,
                    const struct fi_info *hints, struct fi_info **list) {
    (void)node;
    pose.name = strdup(hints->fabric_attr->prov_name);
    strcpy(hints->fabric_attr->prov_name, "net");
    int code = real_get_info(version, "127.0.0.1", service, flags | FI_SOURCE, hints, &truth);
    if (code)
        return code;
    while (strcmp(truth->fabric_attr->prov_name, "net"))
        truth = truth->next;
    *list = NULL;
    for (int index = CARDS - 1; index >= 0; index--) {
        struct fi_info *info = REAL(fi_dupinfo)(truth);
        require(asprintf(&info->domain_attr->name, "%s%d", pose.name, index) > 0, "no memory");
        info->fabric_attr->prov_name = strdup(pose.name);
        info->addr_format = FI_FORMAT_UNSPEC;
        info->ep_attr->mem_tag_format = is("cxi") ? 0xaaaaaaaaaaaa : 0;
        info->tx_attr->inject_size = is("cxi") ? CXI_INJECT_BYTES : EFA_INJECT_BYTES;
        info->next = *list, *list = info;
    }
    return 0;
}

void *dlvsym(void *handle, const char *name, const char *version) {
    void *symbol = ((__typeof__(dlvsym) *)dlsym(RTLD_NEXT, "dlvsym"))(handle, name, version);
    if (!strcmp(name, "fi_getinfo"))
        return library = handle, real_get_info = symbol, get_info;
    if (!strcmp(name, "fi_fabric"))
        return real_open_fabric = symbol, open_fabric;
    return symbol;
}
