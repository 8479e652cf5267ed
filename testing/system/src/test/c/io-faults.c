/*
 * Fails a process's disk I/O with EIO. Load it with LD_PRELOAD.
 *
 * IO_FAULT_SWITCH   a file; the faults apply while it exists
 * IO_FAULT_INODES   ",1,2,": the inodes of the regular files that cannot be read
 * IO_FAULT_FSYNC    an extended regular expression for the paths that cannot be synced
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <regex.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_switched_on(void) { return access(getenv("IO_FAULT_SWITCH"), F_OK) == 0; }

static int fails_read(int fd) {
  const char *inodes = getenv("IO_FAULT_INODES");
  struct stat status;
  char entry[32];
  if (inodes == NULL || fd < 0 || fstat(fd, &status) != 0 || !S_ISREG(status.st_mode)) {
    return 0;
  }
  snprintf(entry, sizeof entry, ",%llu,", (unsigned long long)status.st_ino);
  return strstr(inodes, entry) != NULL && is_switched_on();
}

static int fails_sync(int fd) {
  const char *pattern = getenv("IO_FAULT_FSYNC");
  char link[32];
  char path[PATH_MAX] = "";
  regex_t expression;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (pattern == NULL || !is_switched_on() || readlink(link, path, sizeof path - 1) < 0) {
    return 0;
  }
  if (regcomp(&expression, pattern, REG_EXTENDED | REG_NOSUB) != 0) {
    abort();
  }
  int is_match = regexec(&expression, path, 0, NULL, 0) == 0;
  regfree(&expression);
  return is_match;
}

#define INTERCEPT(type, name, fails, parameters, arguments) \
  type name parameters {                                    \
    static type(*original) parameters;                      \
    if (original == NULL) {                                 \
      original = dlsym(RTLD_NEXT, #name);                   \
    }                                                       \
    if (fails(fd)) {                                        \
      errno = EIO;                                          \
      return (type)-1;                                      \
    }                                                       \
    return original arguments;                              \
  }

INTERCEPT(int, fsync, fails_sync, (int fd), (fd))
INTERCEPT(int, fdatasync, fails_sync, (int fd), (fd))
INTERCEPT(ssize_t, read, fails_read, (int fd, void *buffer, size_t size), (fd, buffer, size))
INTERCEPT(ssize_t, readv, fails_read, (int fd, const struct iovec *buffers, int count),
          (fd, buffers, count))
INTERCEPT(ssize_t, pread64, fails_read, (int fd, void *buffer, size_t size, off64_t offset),
          (fd, buffer, size, offset))
INTERCEPT(ssize_t, sendfile64, fails_read, (int target, int fd, off64_t *offset, size_t size),
          (target, fd, offset, size))
INTERCEPT(void *, mmap64, fails_read,
          (void *address, size_t size, int protection, int flags, int fd, off64_t offset),
          (address, size, protection, flags, fd, offset))
