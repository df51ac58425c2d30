/* Reads or writes many TLS records in one call from Python. `step` is OpenSSL's SSL_read or SSL_write.
 * Returns how many bytes moved: fewer than `least` if the socket would wait no longer, and -1 if it broke. */
#include <errno.h>

long move(int (*step)(void *, char *, int), void *tls, char *bytes, long least, long most) {
    long done = 0;
    while (done < least) {
        errno = 0;
        int count = step(tls, bytes + done, most - done < 1 << 30 ? most - done : 1 << 30);
        if (count > 0)
            done += count;
        else if (errno != EINTR)
            return errno == EAGAIN ? done : -1;
    }
    return done;
}
