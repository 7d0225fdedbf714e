// Joins the TUN devices "wan0" and "wan1" by a link with delay, random loss and a tail-drop bottleneck queue. It needs
// no netem. SIGUSR1 cuts the link, SIGUSR2 heals it, and SIGTERM prints one line per millisecond and exits:
//
//   <1 if the link was cut> <frame bytes that entered wan0> <frame bytes that entered wan1>
//
// Bytes are counted before any loss, so they include retransmissions.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, ETHERNET_BYTES = 18, RING_SIZE = 1 << 16, BATCH_SIZE = 32, MAX_DURATION_MS = 3600 * 1000, IDLE_SLEEP_US = 200 };
static const double QUEUE_SECONDS = 0.05;

struct packet {
    double delivery_time;
    ssize_t size;
    char bytes[MTU];
};

struct direction {
    int input_fd;
    int output_fd;
    unsigned random_state;
    double queue_end_time;
    struct packet ring[RING_SIZE];
    int bytes_by_ms[MAX_DURATION_MS];
};

static struct direction directions[2];
static atomic_bool cut_by_ms[MAX_DURATION_MS];
static atomic_bool link_cut;
static atomic_bool stop_requested;
static int overhead_bytes;
static double start_time, delay_seconds, loss_probability, bytes_per_second;

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9 - start_time;
}

static void handle_signal(int signal_number) {
    if (signal_number == SIGTERM) {
        stop_requested = true;
    } else {
        link_cut = signal_number == SIGUSR1;
    }
}

static int open_device(int index) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    snprintf(request.ifr_name, IFNAMSIZ, "wan%d", index);
    int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (fd < 0 || ioctl(fd, TUNSETIFF, &request) != 0) {
        perror("cannot create a TUN device");
        exit(1);
    }
    return fd;
}

// Sets the packet's delivery time, or returns false if the link drops it.
static bool admit_packet(struct direction *direction, struct packet *packet, double now) {
    double departure_time = direction->queue_end_time > now ? direction->queue_end_time : now;
    if (link_cut || departure_time > now + QUEUE_SECONDS) {
        return false;
    }
    direction->queue_end_time = departure_time + (packet->size + overhead_bytes) / bytes_per_second;
    packet->delivery_time = direction->queue_end_time + delay_seconds;
    return rand_r(&direction->random_state) >= loss_probability * RAND_MAX;
}

static void *forward_packets(void *argument) {
    struct direction *direction = argument;
    unsigned head = 0, tail = 0;
    for (double now; !stop_requested && (now = get_time()) * 1000 < MAX_DURATION_MS;) {
        int millisecond = now * 1000;
        bool idle = true;
        cut_by_ms[millisecond] = link_cut;
        for (int count = 0; count < BATCH_SIZE && tail - head < RING_SIZE; count++) {
            struct packet *packet = &direction->ring[tail % RING_SIZE];
            packet->size = read(direction->input_fd, packet->bytes, MTU);
            if (packet->size <= 0) {
                break;
            }
            idle = false;
            direction->bytes_by_ms[millisecond] += packet->size + overhead_bytes;
            tail += admit_packet(direction, packet, now);
        }
        for (int count = 0; count < BATCH_SIZE / 2 && head != tail; count++, head++) {
            struct packet *packet = &direction->ring[head % RING_SIZE];
            if (packet->delivery_time > now) {
                break;
            }
            idle = false;
            if (write(direction->output_fd, packet->bytes, packet->size) < 0) {
                perror("cannot deliver a packet");
            }
        }
        if (idle) {
            usleep(IDLE_SLEEP_US);
        }
    }
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 5 || atof(argv[3]) <= 0) {
        fprintf(stderr, "usage: %s ROUND_TRIP_MS LOSS_PERCENT CAPACITY_MBIT TUNNEL_BYTES\n", argv[0]);
        return 2;
    }
    delay_seconds = atof(argv[1]) / 2000;
    loss_probability = atof(argv[2]) / 100;
    bytes_per_second = atof(argv[3]) * 125000;
    overhead_bytes = ETHERNET_BYTES + atoi(argv[4]);
    start_time = get_time();
    signal(SIGUSR1, handle_signal);
    signal(SIGUSR2, handle_signal);
    signal(SIGTERM, handle_signal);
    pthread_t threads[2];
    for (int index = 0; index < 2; index++) {
        directions[index].input_fd = directions[1 - index].output_fd = open_device(index);
        directions[index].random_state = 2 * getpid() + index;
    }
    for (int index = 0; index < 2; index++) {
        pthread_create(&threads[index], NULL, forward_packets, &directions[index]);
    }
    for (int index = 0; index < 2; index++) {
        pthread_join(threads[index], NULL);
    }
    for (int ms = 0, end_ms = get_time() * 1000; ms < end_ms && ms < MAX_DURATION_MS; ms++) {
        printf("%d %d %d\n", cut_by_ms[ms], directions[0].bytes_by_ms[ms], directions[1].bytes_by_ms[ms]);
    }
    return 0;
}
