/* Preloaded into a process, this hides from its monotonic clocks the time for which it was frozen, as
   some hypervisors do. The file that FROZEN_NANOSECONDS names holds that time as 8 bytes. x86-64 only. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *frozen;
static long (*true_syscall)(long, ...);

static struct timespec shifted(struct timespec time, long by) {
    long total = time.tv_sec * 1000000000 + time.tv_nsec + by;
    return (struct timespec){total / 1000000000, total % 1000000000};
}

static int frozen_clock(clockid_t clock, struct timespec *time) {
    long result, hidden;
    /* The freeze may come between the two reads. */
    do {
        hidden = *frozen;
        result = true_syscall(SYS_clock_gettime, clock, time);
    } while (hidden != *frozen);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME) {
        *time = shifted(*time, -hidden);
    }
    return result;
}

/* Some Rust code reads the clock without the C library, so the jump goes into this process's own copy of the vDSO. */
__attribute__((constructor)) static void begin(void) {
    true_syscall = dlsym(RTLD_NEXT, "syscall");
    frozen = mmap(0, sizeof *frozen, PROT_READ, MAP_SHARED, open(getenv("FROZEN_NANOSECONDS"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = frozen_clock;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; /* mov rax, target; jmp rax */
    memcpy(jump + 2, &target, sizeof target);
    int memory = open("/proc/self/mem", O_RDWR);
    if (frozen == MAP_FAILED || pwrite(memory, jump, sizeof jump, (off_t)entry) != sizeof jump) _exit(1);
    close(memory);
}

/* A deadline that is given to the kernel must be on the kernel's clock. */
long syscall(long number, ...) {
    if (!frozen) begin();
    long it[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) it[index] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (it[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && it[3]) {
        deadline = shifted(*(struct timespec *)it[3], *frozen);
        it[3] = (long)&deadline;
    }
    return true_syscall(number, it[0], it[1], it[2], it[3], it[4], it[5]);
}
