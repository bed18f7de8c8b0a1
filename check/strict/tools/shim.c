/* Preloaded into a node. It moves the wall clock by the seconds in the file SHIM_CLOCK, which may change at any time.
   With SHIM_NO_SYNC it makes every sync do nothing, which plants the bug that a power cut must find. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static volatile int64_t *offset_s;

__attribute__((constructor)) static void begin(void) {
    const char *path = getenv("SHIM_CLOCK");
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    if (path && (offset_s = mmap(0, sizeof *offset_s, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0)) == MAP_FAILED)
        abort();
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int code = true_clock ? true_clock(clock, now) : syscall(SYS_clock_gettime, clock, now);
    if (!code && offset_s && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        now->tv_sec += *offset_s;
    return code;
}

int fsync(int file) { return getenv("SHIM_NO_SYNC") ? 0 : syscall(SYS_fsync, file); }
int fdatasync(int file) { return getenv("SHIM_NO_SYNC") ? 0 : syscall(SYS_fdatasync, file); }
