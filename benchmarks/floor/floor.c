// Measures the least CPU that a message's packets and syncs can cost on this Linux machine.
// Each message is a chain of PACKETS datagrams between random processes; on average, the first SYNCS
// receivers also overwrite one block durably. A process wakes for each datagram, or with BATCH_MS
// once in that many milliseconds. It is in C so that no language runtime adds wake-ups.
//
// Usage: cc -O2 -o floor floor.c && ./floor PROCESSES RATE PACKETS SYNCS [BATCH_MS]
// The files are temporary ones in the current directory.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_PROCESSES = 4096, MAX_BATCH_SIZE = 64, BLOCK_SIZE = 4096 };
enum { WARMUP_SECONDS = 1, DURATION_SECONDS = 3, NANOSECONDS_PER_SECOND = 1000000000 };

struct packet {
    int remaining_packets, remaining_syncs;
    char padding[392];
};

struct shared_state {
    atomic_long ready_count, completed_count;
    struct sockaddr_in addresses[MAX_PROCESSES];
};

static struct shared_state *shared;
static int process_count, batch_microseconds;
static pid_t process_ids[MAX_PROCESSES];

static long check_result(long result, const char *operation) {
    if (result < 0) err(1, "%s", operation);
    return result;
}

static struct packet packets[MAX_BATCH_SIZE];
static struct iovec vectors[MAX_BATCH_SIZE];
static struct mmsghdr received[MAX_BATCH_SIZE], unsent[MAX_BATCH_SIZE];

static struct msghdr address_packet(int index) {
    return (struct msghdr){.msg_name = &shared->addresses[rand() % process_count], .msg_namelen = sizeof *shared->addresses,
                           .msg_iov = &vectors[index], .msg_iovlen = 1};
}

static _Noreturn void run_worker(struct sockaddr_in *address) {
    static _Alignas(BLOCK_SIZE) char block[BLOCK_SIZE] = {1};
    check_result(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
    srand(getpid());
    int file = check_result(open(".", O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600), "open");
    check_result(pwrite(file, block, BLOCK_SIZE, 0), "pwrite");
    int descriptor = check_result(socket(AF_INET, SOCK_DGRAM, 0), "socket");
    socklen_t address_size = sizeof *address;
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    check_result(bind(descriptor, address, address_size), "bind");
    check_result(getsockname(descriptor, address, &address_size), "getsockname");
    shared->ready_count++;
    for (int batch_size = batch_microseconds > 0 ? MAX_BATCH_SIZE : 1;;) {
        int received_count = check_result(recvmmsg(descriptor, received, batch_size, MSG_WAITFORONE, NULL), "recvmmsg");
        int unsent_count = 0;
        for (int index = 0; index < received_count; index++) {
            if (packets[index].remaining_syncs-- > 0) check_result(pwrite(file, block, BLOCK_SIZE, 0), "pwrite");
            if (--packets[index].remaining_packets > 0) {
                unsent[unsent_count++].msg_hdr = address_packet(index);
            } else {
                shared->completed_count++;
            }
        }
        if (unsent_count > 0) check_result(sendmmsg(descriptor, unsent, unsent_count, 0), "sendmmsg");
        if (batch_microseconds > 0) usleep(batch_microseconds);
    }
}

static long long read_clock(clockid_t clock) {
    struct timespec value;
    check_result(clock_gettime(clock, &value), "clock_gettime");
    return (long long)value.tv_sec * NANOSECONDS_PER_SECOND + value.tv_nsec;
}

static long long read_worker_cpu_time(void) {
    long long total = 0;
    for (int index = 0; index < process_count; index++) {
        clockid_t clock;
        if (clock_getcpuclockid(process_ids[index], &clock) != 0) errx(1, "worker %d has no CPU clock", index);
        total += read_clock(clock);
    }
    return total;
}

int main(int argc, char **argv) {
    if (argc < 5 || argc > 6 || (process_count = atoi(argv[1])) < 1 || process_count > MAX_PROCESSES)
        errx(2, "usage: floor PROCESSES RATE PACKETS SYNCS [BATCH_MS], with 1 to %d processes", MAX_PROCESSES);
    long long rate = atoi(argv[2]);
    int packet_count = atoi(argv[3]);
    double mean_sync_count = atof(argv[4]);
    batch_microseconds = argc == 6 ? 1000 * atoi(argv[5]) : 0;
    for (int index = 0; index < MAX_BATCH_SIZE; index++) {
        vectors[index] = (struct iovec){&packets[index], sizeof *packets};
        received[index].msg_hdr = (struct msghdr){.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) err(1, "mmap");
    signal(SIGCHLD, _exit); // a worker exits only on an error
    for (int index = 0; index < process_count; index++) {
        if ((process_ids[index] = check_result(fork(), "fork")) == 0) run_worker(&shared->addresses[index]);
    }
    while (shared->ready_count < process_count) usleep(10000);

    int descriptor = check_result(socket(AF_INET, SOCK_DGRAM, 0), "socket");
    long long initial_cpu_time = 0, initial_count = 0, start = read_clock(CLOCK_MONOTONIC);
    for (long long index = 0; index < rate * (WARMUP_SECONDS + DURATION_SECONDS); index++) {
        if (index == rate * WARMUP_SECONDS) {
            initial_count = shared->completed_count;
            initial_cpu_time = read_worker_cpu_time();
        }
        long long delay = start + index * NANOSECONDS_PER_SECOND / rate - read_clock(CLOCK_MONOTONIC);
        if (delay > 0) usleep(delay / 1000);
        packets[0] = (struct packet){.remaining_packets = packet_count, .remaining_syncs = mean_sync_count + drand48()};
        struct msghdr header = address_packet(0);
        check_result(sendmsg(descriptor, &header, 0), "sendmsg");
    }
    long completed_count = shared->completed_count - initial_count;
    printf("%ld of %lld messages completed, %.1f us of CPU each\n", completed_count, rate * DURATION_SECONDS,
           (read_worker_cpu_time() - initial_cpu_time) / 1e3 / completed_count);
}
