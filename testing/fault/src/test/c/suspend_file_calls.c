/* An LD_PRELOAD library that suspends each file call below $SLOW_DIRECTORY. The call creates the symbolic link
   $SUSPENDED_CALL_LINK, whose target is the name of the call, and resumes once that link has been deleted. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void suspend_path_call(const char *path, const char *call_name) {
  const char *directory = getenv("SLOW_DIRECTORY"), *link_path = getenv("SUSPENDED_CALL_LINK");
  char target[16];
  if (strncmp(path, directory, strlen(directory)) != 0) return;
  while (symlink(call_name, link_path) != 0) usleep(1000);
  while (readlink(link_path, target, sizeof target) > 0) usleep(1000);
}

static void suspend_descriptor_call(int descriptor, const char *call_name) {
  char link_path[32], target[PATH_MAX] = "";
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, target, sizeof target - 1) > 0) suspend_path_call(target, call_name);
}

int open(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
  va_end(arguments);
  suspend_path_call(path, "open");
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int open64(const char *path, int flags, ...) __attribute__((alias("open")));

int mkdir(const char *path, mode_t mode) {
  suspend_path_call(path, "mkdir");
  return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

int unlink(const char *path) {
  suspend_path_call(path, "unlink");
  return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}

ssize_t write(int descriptor, const void *data, size_t size) {
  suspend_descriptor_call(descriptor, "write");
  return syscall(SYS_write, descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) {
  suspend_descriptor_call(descriptor, "write");
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) __attribute__((alias("pwrite")));

ssize_t read(int descriptor, void *data, size_t size) {
  suspend_descriptor_call(descriptor, "read");
  return syscall(SYS_read, descriptor, data, size);
}

ssize_t pread(int descriptor, void *data, size_t size, off_t offset) {
  suspend_descriptor_call(descriptor, "read");
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

ssize_t pread64(int descriptor, void *data, size_t size, off64_t offset) __attribute__((alias("pread")));

int fsync(int descriptor) {
  suspend_descriptor_call(descriptor, "fsync");
  return syscall(SYS_fsync, descriptor);
}

int close(int descriptor) {
  suspend_descriptor_call(descriptor, "close");
  return syscall(SYS_close, descriptor);
}
