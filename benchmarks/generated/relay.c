// Relays IPv4 packets between TUN devices and other machines' relays, and applies each link's rate,
// delay, loss and outages at the sending end.
//
// Usage: relay NODE_COUNT HOST_COUNT UDP_DESCRIPTOR. Host i has the address 198.18.(i / 200).(i % 200 + 1).
// The first NODE_COUNT hosts are nodes. Packets from or to another host pass unchanged.
// Lines on standard input:
//   device HOST DESCRIPTOR                                     HOST is on this machine
//   route HOST ADDRESS PORT                                    HOST is behind that relay
//   link SOURCE TARGET MODE RATE_BPS DELAY_S JITTER_S LOSS     MODE is 0 (up), 1 (drop) or 2 (reset)
//   forward SOURCE TARGET HOP                                  SOURCE reaches TARGET through its neighbour HOP
//   report PATH                                                writes "SOURCE TARGET SENT_BYTES" for each link
// The relay of a host without a route is the sender of that host's first packet.
// A packet that another machine's node must forward has that node's index after its last byte.
#include <arpa/inet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { MODE_UP, MODE_DROP, MODE_RESET };
enum { COMMAND_EVENT = -1, UDP_EVENT = -2, MAX_BATCH_SIZE = 64 };
enum { MAX_PACKET_BYTES = 1500, ETHERNET_HEADER_BYTES = 14, MAX_QUEUED_PACKETS = 1 << 20 };
static const double ROUTER_BUFFER_S = 0.5;
// epoll_wait rounds its timeout up to 1 ms, which adds this delay on average.
static const double TIMER_BIAS_S = 0.0005;

typedef struct { struct iphdr ip; struct tcphdr tcp; } Headers;
typedef struct {
    int mode;
    double rate_bps, delay_s, jitter_s, loss_fraction, idle_time, last_delivery_time;
    long sent_bytes;
    Headers last_headers;
} Direction;
typedef struct { int descriptor, has_fixed_route; struct sockaddr_in route; } Host;
typedef struct { double delivery_time; int source, target, length; char bytes[]; } Packet;

static int node_count, host_count, udp_descriptor, poller, heap_size;
static Host *hosts;
static Direction *directions;
// For each source and target, 1 plus the next node on the path, or 0 for the target itself.
static int *next_hops;
static Packet *heap[MAX_QUEUED_PACKETS];

static double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static double find_max(double left, double right) { return left > right ? left : right; }

static void write_packet(int host, const void *bytes, int length) {
    const Host *target = &hosts[host];
    ssize_t result = 0;
    if (target->descriptor) result = write(target->descriptor, bytes, length);
    else if (target->route.sin_port)
        result = sendto(udp_descriptor, bytes, length, 0, (const struct sockaddr *)&target->route, sizeof target->route);
    if (result < 0) perror("relay: write");
}

static void push_packet(Packet *packet) {
    int index = heap_size++;
    for (; index && heap[(index - 1) / 2]->delivery_time > packet->delivery_time; index = (index - 1) / 2)
        heap[index] = heap[(index - 1) / 2];
    heap[index] = packet;
}

static Packet *pop_packet(void) {
    Packet *first = heap[0], *last = heap[--heap_size];
    int index = 0;
    for (int child; (child = 2 * index + 1) < heap_size; index = child) {
        child += child + 1 < heap_size && heap[child + 1]->delivery_time < heap[child]->delivery_time;
        if (heap[child]->delivery_time >= last->delivery_time) break;
        heap[index] = heap[child];
    }
    heap[index] = last;
    return first;
}

static unsigned short compute_checksum(const void *bytes, int length, unsigned sum) {
    for (const unsigned char *byte = bytes; length > 0; byte += 2, length -= 2) sum += byte[0] << 8 | byte[1];
    while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
    return htons(~sum);
}

// Sends `host` the TCP reset that answers its segment `sent`.
static void send_reset(int host, const Headers *sent) {
    if (sent->ip.protocol != IPPROTO_TCP || sent->tcp.rst) return;
    Headers reset = {
        .ip = {.version = 4, .ihl = 5, .tot_len = htons(sizeof reset), .ttl = 64, .protocol = IPPROTO_TCP,
               .saddr = sent->ip.daddr, .daddr = sent->ip.saddr},
        .tcp = {.source = sent->tcp.dest, .dest = sent->tcp.source, .seq = sent->tcp.ack_seq,
                .ack_seq = htonl(ntohl(sent->tcp.seq) + 1), .doff = 5, .rst = 1, .ack = !sent->tcp.ack},
    };
    reset.ip.check = compute_checksum(&reset.ip, sizeof reset.ip, 0);
    // The two addresses directly precede the TCP header, and complete the pseudo-header.
    const char *addresses = (const char *)&reset + sizeof reset.ip - 8;
    reset.tcp.check = compute_checksum(addresses, 8 + sizeof reset.tcp, IPPROTO_TCP + sizeof reset.tcp);
    write_packet(host, &reset, sizeof reset);
}

// Returns -1 for an address of no host.
static int find_host(unsigned network_address) {
    unsigned address = ntohl(network_address);
    int host = (address >> 8 & 255) * 200 + (address & 255) - 1;
    return address >> 16 == (198 << 8 | 18) && host < host_count ? host : -1;
}

// Returns the packet's target, or -1.
static int parse_headers(const char *bytes, int length, Headers *headers) {
    if (length < (int)sizeof *headers) return -1;
    memcpy(headers, bytes, sizeof *headers);
    return headers->ip.version == 4 ? find_host(headers->ip.daddr) : -1;
}

// `source` has sent the packet, or forwards it.
static void handle_local_packet(int source, const char *bytes, int length) {
    Headers headers;
    int target = parse_headers(bytes, length, &headers);
    if (target < 0) return;
    if (source >= node_count || target >= node_count) {
        write_packet(target, bytes, length);
        return;
    }
    int next_hop = next_hops[source * node_count + target];
    if (next_hop) target = next_hop - 1;
    Direction *direction = &directions[source * node_count + target];
    direction->last_headers = headers;
    if (direction->mode == MODE_RESET) send_reset(source, &headers);
    double now = read_clock();
    if (direction->mode != MODE_UP || !direction->rate_bps || heap_size == MAX_QUEUED_PACKETS) return;
    if (direction->idle_time > now + ROUTER_BUFFER_S) return;
    direction->idle_time = find_max(direction->idle_time, now) + (length + ETHERNET_HEADER_BYTES) * 8 / direction->rate_bps;
    direction->sent_bytes += length + ETHERNET_HEADER_BYTES;
    if (drand48() < direction->loss_fraction) return;
    double arrival_time = direction->idle_time + direction->delay_s + drand48() * direction->jitter_s - TIMER_BIAS_S;
    // Jitter does not reorder packets.
    direction->last_delivery_time = find_max(arrival_time, direction->last_delivery_time + 1e-7);
    Packet *packet = malloc(sizeof *packet + length + sizeof packet->target);
    *packet = (Packet){direction->last_delivery_time, source, target, length};
    memcpy(packet->bytes, bytes, length);
    push_packet(packet);
}

// `packet` has reached the end of a link.
static void deliver_packet(Packet *packet) {
    Headers headers;
    if (parse_headers(packet->bytes, packet->length, &headers) == packet->target) {
        write_packet(packet->target, packet->bytes, packet->length);
    } else if (hosts[packet->target].descriptor) {
        handle_local_packet(packet->target, packet->bytes, packet->length);
    } else {
        memcpy(packet->bytes + packet->length, &packet->target, sizeof packet->target);
        write_packet(packet->target, packet->bytes, packet->length + sizeof packet->target);
    }
}

// Returns whether there was a packet.
static int receive_remote_packet(void) {
    unsigned hop;
    char bytes[MAX_PACKET_BYTES + sizeof hop];
    struct sockaddr_in sender;
    socklen_t sender_size = sizeof sender;
    int length = recvfrom(udp_descriptor, bytes, sizeof bytes, MSG_DONTWAIT, (struct sockaddr *)&sender, &sender_size);
    Headers headers;
    int target = parse_headers(bytes, length, &headers), source = target < 0 ? -1 : find_host(headers.ip.saddr);
    if (source >= 0 && length == ntohs(headers.ip.tot_len) + (int)sizeof hop) {
        memcpy(&hop, bytes + length - sizeof hop, sizeof hop);
        if (hop < (unsigned)node_count) handle_local_packet(hop, bytes, length - sizeof hop);
    } else if (source >= 0 && hosts[target].descriptor) {
        if (!hosts[source].has_fixed_route) hosts[source].route = sender;
        write_packet(target, bytes, length);
    }
    return length >= 0;
}

// Returns whether there was a packet.
static int receive_local_packet(int host) {
    char bytes[MAX_PACKET_BYTES];
    int length = read(hosts[host].descriptor, bytes, sizeof bytes);
    handle_local_packet(host, bytes, length);
    return length >= 0;
}

static void watch_descriptor(int descriptor, int event_id) {
    epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){.events = EPOLLIN, .data.fd = event_id});
}

static void set_direction(int source, int target, Direction value) {
    Direction *direction = &directions[source * node_count + target];
    value.idle_time = direction->idle_time;
    value.last_delivery_time = direction->last_delivery_time;
    value.sent_bytes = direction->sent_bytes;
    value.last_headers = direction->last_headers;
    *direction = value;
    if (value.mode == MODE_RESET) send_reset(source, &value.last_headers);
}

static void write_report(const char *path) {
    FILE *file = fopen(path, "w");
    if (!file) {
        perror(path);
        return;
    }
    for (int index = 0; index < node_count * node_count; index++)
        if (directions[index].rate_bps) fprintf(file, "%d %d %ld\n", index / node_count, index % node_count, directions[index].sent_bytes);
    fclose(file);
}

static void handle_command(const char *line) {
    unsigned host, other, hop;
    char address[INET_ADDRSTRLEN];
    Direction value;
    if (sscanf(line, "device %u %u", &host, &other) == 2 && host < (unsigned)host_count) {
        hosts[host].descriptor = other;
        watch_descriptor(other, host);
    } else if (sscanf(line, "route %u %15s %u", &host, address, &other) == 3 && host < (unsigned)host_count) {
        hosts[host].has_fixed_route = 1;
        hosts[host].route = (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(other), .sin_addr = {inet_addr(address)}};
    } else if (sscanf(line, "link %u %u %d %lf %lf %lf %lf", &host, &other, &value.mode, &value.rate_bps, &value.delay_s,
                      &value.jitter_s, &value.loss_fraction) == 7 && host < (unsigned)node_count && other < (unsigned)node_count) {
        set_direction(host, other, value);
    } else if (sscanf(line, "forward %u %u %u", &host, &other, &hop) == 3 && host < (unsigned)node_count &&
               other < (unsigned)node_count && hop < (unsigned)node_count) {
        next_hops[host * node_count + other] = 1 + hop;
    } else if (!strncmp(line, "report ", strlen("report "))) {
        write_report(line + strlen("report "));
    } else {
        fprintf(stderr, "relay: invalid line: %s\n", line);
    }
}

static void read_commands(void) {
    static char buffer[1 << 16];
    static int used_bytes;
    int length = read(STDIN_FILENO, buffer + used_bytes, sizeof buffer - used_bytes);
    if (length <= 0) exit(0);
    used_bytes += length;
    char *line = buffer;
    for (char *end; (end = memchr(line, '\n', buffer + used_bytes - line)); line = end + 1) {
        *end = 0;
        handle_command(line);
    }
    used_bytes -= line - buffer;
    memmove(buffer, line, used_bytes);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) return 2;
    node_count = atoi(arguments[1]);
    host_count = atoi(arguments[2]);
    udp_descriptor = atoi(arguments[3]);
    hosts = calloc(host_count, sizeof *hosts);
    directions = calloc(node_count * node_count, sizeof *directions);
    next_hops = calloc(node_count * node_count, sizeof *next_hops);
    poller = epoll_create1(0);
    watch_descriptor(STDIN_FILENO, COMMAND_EVENT);
    watch_descriptor(udp_descriptor, UDP_EVENT);
    for (;;) {
        while (heap_size && heap[0]->delivery_time <= read_clock()) {
            Packet *packet = pop_packet();
            if (directions[packet->source * node_count + packet->target].mode == MODE_UP) deliver_packet(packet);
            free(packet);
        }
        struct epoll_event events[256];
        int timeout_ms = heap_size ? find_max(0, (heap[0]->delivery_time - read_clock()) * 1000 + 1) : -1;
        int event_count = epoll_wait(poller, events, 256, timeout_ms);
        for (int index = 0; index < event_count; index++) {
            int event_id = events[index].data.fd;
            if (event_id == COMMAND_EVENT) read_commands();
            else for (int count = 0; count < MAX_BATCH_SIZE; count++)
                if (!(event_id == UDP_EVENT ? receive_remote_packet() : receive_local_packet(event_id))) break;
        }
    }
}
