/* Preloaded into a node, so that each flush returns FLUSH_MS later. */

#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int slowly(long flush, int file) {
  struct timespec left = {FLUSH_MS / 1000, FLUSH_MS % 1000 * 1000000L};
  while (nanosleep(&left, &left) != 0 && errno == EINTR) {
  }
  return (int)syscall(flush, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }

int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
