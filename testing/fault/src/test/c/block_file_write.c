/* An LD_PRELOAD library that blocks each write, fsync and unlink of a file for as long as a directory above it contains a
   file named "block-writes". "block-fsyncs" blocks only fsync, and "block-reads" only read and pread.
   A blocked call creates "has-blocked" in that directory. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_path(const char *path, const char *trigger_name) {
  char other_path[PATH_MAX];
  for (const char *end = strchr(path, '/'); end; end = strchr(end + 1, '/')) {
    for (;;) {
      snprintf(other_path, sizeof other_path, "%.*s/%s", (int)(end - path), path, trigger_name);
      if (access(other_path, F_OK) != 0) break;
      snprintf(other_path, sizeof other_path, "%.*s/has-blocked", (int)(end - path), path);
      close(creat(other_path, 0600));
      usleep(100000);
    }
  }
}

static void wait_for_descriptor(int descriptor, const char *trigger_name) {
  char link_path[32], target[PATH_MAX] = "";
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, target, sizeof target - 1) > 0) wait_for_path(target, trigger_name);
}

ssize_t write(int descriptor, const void *data, size_t size) {
  wait_for_descriptor(descriptor, "block-writes");
  return syscall(SYS_write, descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) {
  wait_for_descriptor(descriptor, "block-writes");
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) __attribute__((alias("pwrite")));

ssize_t read(int descriptor, void *data, size_t size) {
  wait_for_descriptor(descriptor, "block-reads");
  return syscall(SYS_read, descriptor, data, size);
}

ssize_t pread(int descriptor, void *data, size_t size, off_t offset) {
  wait_for_descriptor(descriptor, "block-reads");
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

ssize_t pread64(int descriptor, void *data, size_t size, off64_t offset) __attribute__((alias("pread")));

int fsync(int descriptor) {
  wait_for_descriptor(descriptor, "block-writes");
  wait_for_descriptor(descriptor, "block-fsyncs");
  return syscall(SYS_fsync, descriptor);
}

int unlink(const char *path) {
  wait_for_path(path, "block-writes");
  return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
