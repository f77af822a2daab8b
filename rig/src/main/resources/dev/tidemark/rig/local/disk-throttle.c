// Emulates a disk of limited bandwidth behind a page cache, for the process that preloads this library. A write adds to
// the dirty bytes of its file. A sync sends those through one queue, which all threads share. See DiskThrottle.java.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000LL
// The cost of a sync without data. It stands for the disk's limit on operations per second.
#define MIN_SYNC_BYTES (64 << 10)
// A large sync lets the requests of other threads pass after each request of this size.
#define MAX_REQUEST_BYTES (1 << 20)
// A write to a file with more dirty bytes waits for the disk.
#define MAX_DIRTY_BYTES (64 << 20)
#define INODE_SLOT_COUNT 65521

static struct {
    _Atomic int64_t bytes_per_second;
    _Atomic int64_t pid;
} *control;

static dev_t data_device;
static _Atomic int64_t queue_end_nanos;
static _Atomic int64_t dirty_bytes_by_inode[INODE_SLOT_COUNT];

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("TIDEMARK_DISK_THROTTLE");
    int descriptor = path ? open(path, O_RDWR) : -1;
    struct stat status;
    if (descriptor < 0 || fstat(descriptor, &status) != 0) return;
    void *address = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    close(descriptor);
    if (address == MAP_FAILED) return;
    data_device = status.st_dev;
    control = address;
    // The children of a node inherit its environment.
    if (control->pid == 0) control->pid = getpid();
}

static int64_t get_rate(void) {
    return control ? control->bytes_per_second : 0;
}

// Returns once the queue has transferred byte_count bytes, or the limit has been removed.
static void transfer_bytes(int64_t byte_count) {
    for (int64_t rate; byte_count > 0 && (rate = get_rate()) > 0; byte_count -= MAX_REQUEST_BYTES) {
        int64_t request_bytes = byte_count < MAX_REQUEST_BYTES ? byte_count : MAX_REQUEST_BYTES;
        struct timespec time;
        clock_gettime(CLOCK_MONOTONIC, &time);
        int64_t now_nanos = time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
        int64_t previous_nanos = queue_end_nanos, end_nanos;
        do {
            int64_t start_nanos = previous_nanos > now_nanos ? previous_nanos : now_nanos;
            end_nanos = start_nanos + request_bytes * NANOS_PER_SECOND / rate;
        } while (!atomic_compare_exchange_weak(&queue_end_nanos, &previous_nanos, end_nanos));
        while (now_nanos < end_nanos && get_rate() == rate) {
            now_nanos = end_nanos - now_nanos > NANOS_PER_SECOND / 10 ? now_nanos + NANOS_PER_SECOND / 10 : end_nanos;
            time = (struct timespec) {now_nanos / NANOS_PER_SECOND, now_nanos % NANOS_PER_SECOND};
            while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {}
        }
        if (get_rate() != rate) queue_end_nanos = 0;
    }
}

// The standard streams and the files of other devices, such as /dev/shm, are not throttled.
static int is_throttled(int descriptor, struct stat *status) {
    return get_rate() > 0 && descriptor > STDERR_FILENO && fstat(descriptor, status) == 0
        && status->st_dev == data_device;
}

static void record_write(int descriptor, ssize_t byte_count) {
    struct stat status;
    if (byte_count <= 0 || !is_throttled(descriptor, &status)) return;
    _Atomic int64_t *dirty_bytes = &dirty_bytes_by_inode[status.st_ino % INODE_SLOT_COUNT];
    // The excess is that of a deleted file, whose inode has been reused.
    if (*dirty_bytes > status.st_size) *dirty_bytes = 0;
    if (*dirty_bytes < MAX_DIRTY_BYTES) *dirty_bytes += byte_count;
    else transfer_bytes(byte_count);
}

static void delay_sync(int descriptor, ssize_t result) {
    struct stat status;
    if (result != 0 || !is_throttled(descriptor, &status)) return;
    int64_t byte_count = atomic_exchange(&dirty_bytes_by_inode[status.st_ino % INODE_SLOT_COUNT], 0);
    if (byte_count > status.st_size) byte_count = status.st_size;
    transfer_bytes(byte_count > MIN_SYNC_BYTES ? byte_count : MIN_SYNC_BYTES);
}

#define INTERCEPT(type, name, handler, parameters, arguments) \
    type name parameters { \
        static type (*original) parameters; \
        if (!original) original = dlsym(RTLD_NEXT, #name); \
        type result = original arguments; \
        handler(fd, result); \
        return result; \
    }

INTERCEPT(ssize_t, write, record_write, (int fd, const void *data, size_t size), (fd, data, size))
INTERCEPT(ssize_t, writev, record_write, (int fd, const struct iovec *vector, int count), (fd, vector, count))
INTERCEPT(ssize_t, pwrite, record_write, (int fd, const void *data, size_t size, off_t offset), (fd, data, size, offset))
INTERCEPT(ssize_t, pwrite64, record_write, (int fd, const void *data, size_t size, off64_t offset), (fd, data, size, offset))
INTERCEPT(int, fsync, delay_sync, (int fd), (fd))
INTERCEPT(int, fdatasync, delay_sync, (int fd), (fd))
