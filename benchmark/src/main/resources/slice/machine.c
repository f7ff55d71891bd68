/*
 * Preloaded into each worker of a slice. It charges processor time for network traffic, drops packets and slows the disk,
 * by the settings in the file NYALA_MACHINE_FILE, which EmulatedMachine changes while the worker runs.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define MAX_DESCRIPTOR_COUNT 65536
/* A longer gap between two readings of the clock means that the thread was preempted. */
#define MAX_SPIN_STEP_NANOS 2000

/* In the order of EmulatedMachine.Field. */
static volatile struct {
    int64_t message_nanos, byte_picos, loss_percent, disk_slowdown, message_count, byte_count;
} *machine;

/* Not 0 for a TCP socket: 1 plus the loss percentage of its filter. */
static uint8_t socket_states[MAX_DESCRIPTOR_COUNT];

#define CALL_ORIGINAL(name, ...) ({                      \
    static __typeof__(name) *original;                   \
    if (!original) original = dlsym(RTLD_NEXT, #name);   \
    original(__VA_ARGS__);                               \
})

__attribute__((constructor)) static void map_settings(void) {
    int descriptor = open(getenv("NYALA_MACHINE_FILE"), O_RDWR);
    machine = mmap(NULL, sizeof *machine, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (machine == MAP_FAILED) abort();
    close(descriptor);
}

static int64_t read_nanos(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void set_socket_state(int descriptor, uint8_t state) {
    if (descriptor >= 0 && descriptor < MAX_DESCRIPTOR_COUNT) socket_states[descriptor] = state;
}

/* A socket filter drops received packets before TCP sees them, and needs no privilege. */
static void update_loss_filter(int descriptor) {
    uint32_t percent = machine->loss_percent;
    if (socket_states[descriptor] == 1 + percent) return;
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM),
        BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, UINT32_MAX / 100 * percent, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
        BPF_STMT(BPF_RET | BPF_K, 0),
    };
    struct sock_fprog program = {sizeof instructions / sizeof *instructions, instructions};
    setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
    socket_states[descriptor] = 1 + percent;
}

static ssize_t charge_transfer(int descriptor, ssize_t byte_count) {
    if (byte_count <= 0 || descriptor >= MAX_DESCRIPTOR_COUNT || !socket_states[descriptor]) return byte_count;
    update_loss_filter(descriptor);
    __atomic_fetch_add(&machine->message_count, 1, __ATOMIC_RELAXED);
    __atomic_fetch_add(&machine->byte_count, byte_count, __ATOMIC_RELAXED);
    int64_t remaining_nanos = machine->message_nanos + byte_count * machine->byte_picos / 1000;
    for (int64_t previous_nanos = read_nanos(); remaining_nanos > 0;) {
        int64_t step_nanos = read_nanos() - previous_nanos;
        previous_nanos += step_nanos;
        if (step_nanos < MAX_SPIN_STEP_NANOS) remaining_nanos -= step_nanos;
    }
    return byte_count;
}

static void delay_disk_call(int64_t start_nanos) {
    if (machine->disk_slowdown <= 1) return;
    int call_errno = errno;
    usleep((read_nanos() - start_nanos) * (machine->disk_slowdown - 1) / 1000);
    errno = call_errno;
}

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    set_socket_state(descriptor, address->sa_family != AF_UNIX);
    return CALL_ORIGINAL(connect, descriptor, address, length);
}

int accept4(int listener, struct sockaddr *address, socklen_t *length, int flags) {
    int descriptor = CALL_ORIGINAL(accept4, listener, address, length, flags);
    set_socket_state(descriptor, 1);
    return descriptor;
}

int accept(int listener, struct sockaddr *address, socklen_t *length) {
    return accept4(listener, address, length, 0);
}

int close(int descriptor) {
    set_socket_state(descriptor, 0);
    return CALL_ORIGINAL(close, descriptor);
}

#define CHARGE(name, parameters, ...) \
    ssize_t name parameters { return charge_transfer(descriptor, CALL_ORIGINAL(name, descriptor, __VA_ARGS__)); }

CHARGE(read, (int descriptor, void *buffer, size_t size), buffer, size)
CHARGE(write, (int descriptor, const void *buffer, size_t size), buffer, size)
CHARGE(recv, (int descriptor, void *buffer, size_t size, int flags), buffer, size, flags)
CHARGE(send, (int descriptor, const void *buffer, size_t size, int flags), buffer, size, flags)
CHARGE(writev, (int descriptor, const struct iovec *buffers, int count), buffers, count)

#define DELAY(type, name, parameters, ...)               \
    type name parameters {                               \
        int64_t start_nanos = read_nanos();              \
        type result = CALL_ORIGINAL(name, __VA_ARGS__);  \
        delay_disk_call(start_nanos);                    \
        return result;                                   \
    }

DELAY(ssize_t, pread64, (int descriptor, void *buffer, size_t size, off64_t offset), descriptor, buffer, size, offset)
DELAY(int, fsync, (int descriptor), descriptor)
DELAY(int, fdatasync, (int descriptor), descriptor)
