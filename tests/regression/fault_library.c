// An LD_PRELOAD library of targeted faults. An environment variable selects each of them.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <ftw.h>
#include <netdb.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <unistd.h>

static int has_path_part(int descriptor, const char* part) {
  char link[64], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, path, sizeof path - 1);
  path[length < 0 ? 0 : length] = 0;
  return strstr(path, part) != NULL;
}

/* KILL_AFTER_RENAME_COUNT: SIGKILL after that many renames to log/NAME.diverged. */
int renameat(int source_directory, const char* source, int directory, const char* destination) {
  static int rename_count;
  int result = ((int (*)(int, const char*, int, const char*))dlsym(RTLD_NEXT, "renameat"))(
      source_directory, source, directory, destination);
  const char* limit = getenv("KILL_AFTER_RENAME_COUNT");
  if (limit && has_path_part(directory, "/log") && strstr(destination, ".diverged") &&
      ++rename_count == atoi(limit))
    raise(SIGKILL);
  return result;
}

/* FAIL_READ_PATH: the first read of a file whose path contains it fails with EIO.
   HANG_READ_PATH: every read of such a file blocks for 1,000 s.
   Both skip the main thread, which reads the headers before the services start. */
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static int failure_count;
  const int is_service_thread = gettid() != getpid();
  const char* part = is_service_thread ? getenv("FAIL_READ_PATH") : NULL;
  if (part && has_path_part(descriptor, part) && __sync_fetch_and_add(&failure_count, 1) == 0) {
    fprintf(stderr, "injected EIO\n");
    errno = EIO;
    return -1;
  }
  part = is_service_thread ? getenv("HANG_READ_PATH") : NULL;
  if (part && has_path_part(descriptor, part)) sleep(1000);
  return ((ssize_t (*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer,
                                                                             size, offset);
}

/* HANG_WRITE_FLAG_FILE: every write to a log segment blocks while that file exists. */
ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  const char* flag_file = getenv("HANG_WRITE_FLAG_FILE");
  while (flag_file && has_path_part(descriptor, "/segment-") && access(flag_file, F_OK) == 0)
    usleep(10000);
  return ((ssize_t (*)(int, const void*, size_t, off_t))dlsym(RTLD_NEXT, "pwrite"))(
      descriptor, buffer, size, offset);
}

/* HANG_OUTPUT_FLAG_FILE: every write to standard error blocks while that file exists. */
ssize_t write(int descriptor, const void* buffer, size_t size) {
  const char* flag_file = getenv("HANG_OUTPUT_FLAG_FILE");
  while (flag_file && descriptor == STDERR_FILENO && access(flag_file, F_OK) == 0) usleep(10000);
  return ((ssize_t (*)(int, const void*, size_t))dlsym(RTLD_NEXT, "write"))(descriptor, buffer, size);
}

/* FAIL_FSYNC_PATH: fsync of exactly that file or directory fails with EIO. */
int fsync(int descriptor) {
  const char* path = getenv("FAIL_FSYNC_PATH");
  struct stat expected, actual;
  if (path && stat(path, &expected) == 0 && fstat(descriptor, &actual) == 0 &&
      expected.st_dev == actual.st_dev && expected.st_ino == actual.st_ino) {
    errno = EIO;
    return -1;
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}

/* FAIL_SYNCFS: every syncfs fails with EIO. */
int syncfs(int descriptor) {
  if (getenv("FAIL_SYNCFS")) {
    errno = EIO;
    return -1;
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "syncfs"))(descriptor);
}

/* LOOKUP_DELAY_S: a lookup of slow.test fails after that time, and one of slowlocal returns
   127.0.0.1. No query is sent. */
int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  if (name && strcmp(name, "slow.test") == 0) {
    sleep(atoi(getenv("LOOKUP_DELAY_S")));
    return EAI_AGAIN;
  }
  if (name && strcmp(name, "slowlocal") == 0) {
    sleep(atoi(getenv("LOOKUP_DELAY_S")));
    name = "127.0.0.1";
  }
  return ((int (*)(const char*, const char*, const struct addrinfo*, struct addrinfo**))dlsym(
      RTLD_NEXT, "getaddrinfo"))(name, service, hints, result);
}

static __thread long used_bytes;

static int add_file_size(const char* path, const struct stat* status, int kind) {
  if (kind == FTW_F) used_bytes += status->st_size;
  return 0;
}

/* CAPACITY_BYTES: the free space is that size minus the size of the files in DATA_DIRECTORY. */
int fstatvfs(int descriptor, struct statvfs* status) {
  int result = ((int (*)(int, struct statvfs*))dlsym(RTLD_NEXT, "fstatvfs"))(descriptor, status);
  const char* capacity = getenv("CAPACITY_BYTES");
  if (result != 0 || !capacity) return result;
  used_bytes = 0;
  ftw(getenv("DATA_DIRECTORY"), add_file_size, 4);
  long free_bytes = atol(capacity) - used_bytes;
  status->f_bavail = free_bytes > 0 ? free_bytes / status->f_frsize : 0;
  return 0;
}
