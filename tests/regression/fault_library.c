// An LD_PRELOAD library of targeted faults. An environment variable selects each of them.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <netdb.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>

static int has_path_part(int descriptor, const char* part) {
  char link[64], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, path, sizeof path - 1);
  path[length < 0 ? 0 : length] = 0;
  return strstr(path, part) != NULL;
}

/* KILL_AFTER_RENAME_COUNT: SIGKILL after that many renames.
   KILL_AT_CHECKPOINT_FLAG_FILE: SIGKILL before the rename of a checkpoint while that file exists.
 */
int renameat(int source_directory, const char* source, int directory, const char* destination) {
  static int rename_count;
  const char* flag_file = getenv("KILL_AT_CHECKPOINT_FLAG_FILE");
  if (flag_file && strstr(destination, ".checkpoint") && access(flag_file, F_OK) == 0)
    raise(SIGKILL);
  int result = ((int (*)(int, const char*, int, const char*))dlsym(RTLD_NEXT, "renameat"))(
      source_directory, source, directory, destination);
  const char* limit = getenv("KILL_AFTER_RENAME_COUNT");
  if (limit && ++rename_count == atoi(limit)) raise(SIGKILL);
  return result;
}

/* DURABLE_SEGMENT_PATH: that file has the bytes that the disk would hold of the only log segment.
   A successful fdatasync copies the segment to it, from the lowest offset written since the last.
   FAIL_SYNC_FLAG_FILE: fdatasync of the segment fails with EIO while that file exists.
   EVICT_SEGMENT: the segment reverts to the durable bytes after the first read of all of it. */
static off_t first_dirty_offset = -1;

static int is_mirrored_segment(int descriptor) {
  return getenv("DURABLE_SEGMENT_PATH") && has_path_part(descriptor, "/segment-");
}

static void copy_file_suffix(int source, int destination, off_t offset) {
  off_t destination_offset = offset;
  ssize_t byte_count;
  do {
    byte_count = copy_file_range(source, &offset, destination, &destination_offset, 1 << 30, 0);
  } while (byte_count > 0);
  if (byte_count < 0 || ftruncate(destination, offset) < 0) abort();
}

/* SLOW_SYNC_FLAG_FILE: every sync takes 300 ms longer while that file exists. */
static void delay_sync(void) {
  const char* flag_file = getenv("SLOW_SYNC_FLAG_FILE");
  if (flag_file && access(flag_file, F_OK) == 0) usleep(300000);
}

int fdatasync(int descriptor) {
  delay_sync();
  if (is_mirrored_segment(descriptor) && first_dirty_offset >= 0) {
    const off_t offset = first_dirty_offset;
    first_dirty_offset = -1;
    if (access(getenv("FAIL_SYNC_FLAG_FILE"), F_OK) == 0) {
      errno = EIO;
      return -1;
    }
    const int durable_copy = open(getenv("DURABLE_SEGMENT_PATH"), O_WRONLY | O_CREAT, 0600);
    copy_file_suffix(descriptor, durable_copy, offset);
    close(durable_copy);
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}

static void evict_segment_once(int descriptor, ssize_t read_byte_count) {
  static int eviction_count;
  struct stat status;
  if (!getenv("EVICT_SEGMENT") || !is_mirrored_segment(descriptor) ||
      fstat(descriptor, &status) < 0 || status.st_size != read_byte_count ||
      __sync_fetch_and_add(&eviction_count, 1) > 0)
    return;
  const int durable_copy = open(getenv("DURABLE_SEGMENT_PATH"), O_RDONLY);
  copy_file_suffix(durable_copy, descriptor, 0);
  close(durable_copy);
  fprintf(stderr, "injected eviction\n");
}

/* CLOCK_OFFSET_S: is added to the wall clock. */
int clock_gettime(clockid_t clock, struct timespec* time) {
  static __thread int (*get_time)(clockid_t, struct timespec*);
  if (!get_time) get_time = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = get_time(clock, time);
  const char* offset = clock == CLOCK_REALTIME ? getenv("CLOCK_OFFSET_S") : NULL;
  if (offset) time->tv_sec += atol(offset);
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
  const ssize_t byte_count = ((ssize_t (*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(
      descriptor, buffer, size, offset);
  evict_segment_once(descriptor, byte_count);
  return byte_count;
}

/* HANG_WRITE_FLAG_FILE: every write to a log segment blocks while that file exists.
   HANG_WRITE_PATH: so does a write to a file whose path contains it, instead.
   TORN_WRITE_TEXT: SIGKILL after all but the last byte of a segment write that contains it. */
ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  const char* text = getenv("TORN_WRITE_TEXT");
  const int is_torn =
      text && has_path_part(descriptor, "/segment-") && memmem(buffer, size, text, strlen(text));
  const char* flag_file = getenv("HANG_WRITE_FLAG_FILE");
  const char* hung_part = getenv("HANG_WRITE_PATH") ? getenv("HANG_WRITE_PATH") : "/segment-";
  while (flag_file && has_path_part(descriptor, hung_part) && access(flag_file, F_OK) == 0)
    usleep(10000);
  if (is_mirrored_segment(descriptor) && (first_dirty_offset < 0 || offset < first_dirty_offset))
    first_dirty_offset = offset;
  const ssize_t byte_count = ((ssize_t (*)(int, const void*, size_t, off_t))dlsym(
      RTLD_NEXT, "pwrite"))(descriptor, buffer, size - is_torn, offset);
  if (is_torn) raise(SIGKILL);
  return byte_count;
}

/* HANG_OUTPUT_FLAG_FILE: every write to standard error blocks while that file exists. */
ssize_t write(int descriptor, const void* buffer, size_t size) {
  const char* flag_file = getenv("HANG_OUTPUT_FLAG_FILE");
  while (flag_file && descriptor == STDERR_FILENO && access(flag_file, F_OK) == 0) usleep(10000);
  return ((ssize_t (*)(int, const void*, size_t))dlsym(RTLD_NEXT, "write"))(descriptor, buffer,
                                                                            size);
}

/* FAIL_FSYNC_PATH: fsync of exactly that file or directory fails with EIO. */
int fsync(int descriptor) {
  delay_sync();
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
