/* An LD_PRELOAD library that fails one libc file call with EIO. The file $FAULT_COUNTER_FILE holds a shared 32-bit counter.
   While it is positive, each call on a path that matches the extended glob $FAULT_PATH_PATTERN decrements it, and the call
   that brings it to zero fails. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int *counter;
static const char *path_pattern;

__attribute__((constructor)) static void map_counter(void) {
  path_pattern = getenv("FAULT_PATH_PATTERN");
  int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_COUNTER_FILE"), O_RDWR);
  void *mapping = mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) abort();
  close(descriptor);
  counter = mapping;
}

/* The call is on path, or on descriptor if path is NULL. */
static int should_fail(const char *path, int descriptor) {
  if (!counter || *counter <= 0) return 0;
  char link_path[32], target[PATH_MAX] = "";
  if (!path) {
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, target, sizeof target - 1) < 0) return 0;
  }
  if (fnmatch(path_pattern, path ? path : target, FNM_EXTMATCH) || __sync_sub_and_fetch(counter, 1) != 0) return 0;
  errno = EIO;
  return 1;
}

#define WRAP_CALL(type, failure, name, path, descriptor, parameters, arguments) \
  type name parameters {                                                        \
    static type(*next) parameters;                                              \
    if (!next) next = dlsym(RTLD_NEXT, #name);                                  \
    return should_fail(path, descriptor) ? failure : next arguments;            \
  }
#define WRAP_PATH(name, parameters, arguments) WRAP_CALL(int, -1, name, path, -1, parameters, arguments)
#define WRAP_DESCRIPTOR(type, name, parameters, arguments) WRAP_CALL(type, -1, name, NULL, fd, parameters, arguments)
#define WRAP_OPEN(name)                                                                   \
  int name(const char *path, int flags, ...) {                                            \
    va_list arguments;                                                                    \
    va_start(arguments, flags);                                                           \
    int mode = va_arg(arguments, int);                                                    \
    va_end(arguments);                                                                    \
    return should_fail(path, -1) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode); \
  }

WRAP_OPEN(open)
WRAP_OPEN(open64)
WRAP_PATH(access, (const char *path, int mode), (path, mode))
WRAP_PATH(statx, (int fd, const char *path, int flags, unsigned mask, struct statx *out), (fd, path, flags, mask, out))
WRAP_PATH(stat64, (const char *path, struct stat64 *out), (path, out))
WRAP_PATH(lstat64, (const char *path, struct stat64 *out), (path, out))
WRAP_PATH(rename, (const char *path, const char *target), (path, target))
WRAP_PATH(link, (const char *path, const char *target), (path, target))
WRAP_PATH(mkdir, (const char *path, mode_t mode), (path, mode))
WRAP_PATH(unlink, (const char *path), (path))
WRAP_PATH(rmdir, (const char *path), (path))
WRAP_DESCRIPTOR(ssize_t, read, (int fd, void *data, size_t size), (fd, data, size))
WRAP_DESCRIPTOR(ssize_t, write, (int fd, const void *data, size_t size), (fd, data, size))
WRAP_DESCRIPTOR(ssize_t, pread64, (int fd, void *data, size_t size, off64_t at), (fd, data, size, at))
WRAP_DESCRIPTOR(ssize_t, pwrite64, (int fd, const void *data, size_t size, off64_t at), (fd, data, size, at))
WRAP_DESCRIPTOR(ssize_t, pread, (int fd, void *data, size_t size, off_t at), (fd, data, size, at))
WRAP_DESCRIPTOR(ssize_t, pwrite, (int fd, const void *data, size_t size, off_t at), (fd, data, size, at))
WRAP_DESCRIPTOR(int, fsync, (int fd), (fd))
WRAP_DESCRIPTOR(int, fdatasync, (int fd), (fd))
WRAP_CALL(struct dirent64 *, NULL, readdir64, NULL, dirfd(directory), (DIR *directory), (directory))
