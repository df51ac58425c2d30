/* Turns a call that the filter has trapped into a request to the broker, and its answer into the call's result.
 * It must be a signal handler in C, since the caller may be the dynamic loader or Qiskit's Rust. Nothing here is
 * trusted: a process that is taken over can send what it likes, and broker.py decides. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <ucontext.h>

#if defined(__x86_64__) || defined(__aarch64__)

enum { OPEN, REMOVE, RENAME }; /* As in broker.py. */

static int broker;
static char is_asking; /* One thread at a time, or it could get another's answer. */

/* A request is its kind and flags, and two paths that each end in a zero. The answer is an error number, with
 * the descriptor if a file was opened. Returns what the system call would. */
static long ask(int32_t kind, long folder, long path, long other_folder, long other, int32_t flags) {
    const char *first = path ? (char *)path : "", *second = other ? (char *)other : "";
    if (((int)folder != AT_FDCWD && *first != '/') || ((int)other_folder != AT_FDCWD && *second != '/'))
        return -EACCES;
    int32_t head[] = {kind, flags}, error = EACCES;
    struct iovec out[] = {{head, sizeof head}, {(char *)first, strlen(first) + 1}, {(char *)second, strlen(second) + 1}};
    struct iovec in = {&error, sizeof error};
    union {
        struct cmsghdr head;
        char room[CMSG_SPACE(sizeof(int))];
    } control;
    struct msghdr request = {.msg_iov = out, .msg_iovlen = 3};
    struct msghdr answer = {.msg_iov = &in, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};

    while (__atomic_test_and_set(&is_asking, __ATOMIC_ACQUIRE))
        sched_yield();
    int is_answered = sendmsg(broker, &request, MSG_NOSIGNAL) > 0 && recvmsg(broker, &answer, MSG_CMSG_CLOEXEC) > 0;
    __atomic_clear(&is_asking, __ATOMIC_RELEASE);

    if (!is_answered)
        return -EIO;
    if (error || kind != OPEN)
        return -error;
    if (!CMSG_FIRSTHDR(&answer))
        return -EMFILE;
    int descriptor;
    memcpy(&descriptor, CMSG_DATA(&control.head), sizeof descriptor);
    return descriptor;
}

static long result_of(int number, const long *a) {
    switch (number) {
    case SYS_openat:
        return ask(OPEN, a[0], a[1], AT_FDCWD, 0, a[2]);
    case SYS_unlinkat:
        return ask(REMOVE, a[0], a[1], AT_FDCWD, 0, 0);
    case SYS_renameat:
        return ask(RENAME, a[0], a[1], a[2], a[3], 0);
#ifdef SYS_open
    case SYS_open:
        return ask(OPEN, AT_FDCWD, a[0], AT_FDCWD, 0, a[1]);
    case SYS_unlink:
        return ask(REMOVE, AT_FDCWD, a[0], AT_FDCWD, 0, 0);
    case SYS_rename:
        return ask(RENAME, AT_FDCWD, a[0], AT_FDCWD, a[1], 0);
#endif
    }
    return -ENOSYS;
}

static void on_trap(int signal, siginfo_t *info, void *context) {
    int callers_errno = errno;
    mcontext_t *registers = &((ucontext_t *)context)->uc_mcontext;
#ifdef __x86_64__
    greg_t *r = registers->gregs;
    r[REG_RAX] = result_of(info->si_syscall, (long[]){r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10]});
#else
    unsigned long long *r = registers->regs;
    r[0] = result_of(info->si_syscall, (long[]){r[0], r[1], r[2], r[3]});
#endif
    errno = callers_errno;
}

/* From now on, trapped calls go to this socket. Returns -1 and sets errno if that fails. */
int send_traps_to(int socket) {
    struct sigaction action = {.sa_sigaction = on_trap, .sa_flags = SA_SIGINFO | SA_RESTART};
    sigset_t own;
    broker = socket;
    sigfillset(&action.sa_mask);
    sigemptyset(&own);
    sigaddset(&own, SIGSYS);
    return sigaction(SIGSYS, &action, 0) || sigprocmask(SIG_UNBLOCK, &own, 0) ? -1 : 0;
}

#endif
