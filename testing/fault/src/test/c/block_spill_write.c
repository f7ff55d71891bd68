/* An LD_PRELOAD library that blocks each positional write below $FAULT_SPILL_DIRECTORY until the process exits.
   A blocked call first creates the file $FAULT_MARKER_FILE. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) {
  char link_path[32], target[PATH_MAX] = "";
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, target, sizeof target - 1) > 0 && strstr(target, getenv("FAULT_SPILL_DIRECTORY"))) {
    close(creat(getenv("FAULT_MARKER_FILE"), 0600));
    for (;;) pause();
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) __attribute__((alias("pwrite")));
