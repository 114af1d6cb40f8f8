/* The hashes that ContentDigest.java defines. */
#include <fcntl.h>
#include <inttypes.h>
#include <stdbool.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

#include "sha1.h"

struct blob {
  enum { MODE_FILE = 1, MODE_EXECUTABLE = 2, MODE_SYMLINK = 3 } mode;
  uint64_t size_bytes, content_hash;
};

static uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

/* FNV-1a over the UTF-16 code units of `path`, which is UTF-8. */
static uint64_t hash_path(const char *path) {
  const uint64_t prime = 0x100000001b3;
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char *next = (const unsigned char *)path; *next != 0;) {
    uint32_t code = *next++;
    if (code >= 0xc0) code &= code >= 0xf0 ? 0x07 : code >= 0xe0 ? 0x0f : 0x1f;
    while ((*next & 0xc0) == 0x80) code = code << 6 | (*next++ & 0x3f);
    if (code >= 0x10000) {
      hash = (hash ^ (0xd7c0 + (code >> 10))) * prime;
      code = 0xdc00 + (code & 0x3ff);
    }
    hash = (hash ^ code) * prime;
  }
  return hash;
}

static uint64_t hash_file(const char *path, const struct blob *blob) {
  return mix_bits(mix_bits(hash_path(path) + blob->mode) ^ blob->content_hash);
}

static void start_blob(struct sha1 *hash, uint64_t size_bytes) {
  char header[32];
  init_sha1(hash);
  update_sha1(hash, header, snprintf(header, sizeof header, "blob %" PRIu64, size_bytes) + 1);
}

/* Hashes the file or symlink `name` of the descriptor `directory`. Returns false, with errno, on an error. */
static bool read_blob(int directory, const char *name, bool is_symlink, struct blob *blob) {
  static char content[1 << 17];
  struct sha1 hash;
  ssize_t length = 1;
  if (is_symlink) {
    length = readlinkat(directory, name, content, sizeof content);
    if (length < 0) return false;
    *blob = (struct blob){.mode = MODE_SYMLINK, .size_bytes = length};
    start_blob(&hash, length);
    update_sha1(&hash, content, length);
  } else {
    struct stat status;
    int descriptor = openat(directory, name, O_RDONLY);
    if (descriptor < 0) return false;
    if (fstat(descriptor, &status) == 0) {
      *blob = (struct blob){.mode = status.st_mode & S_IXUSR ? MODE_EXECUTABLE : MODE_FILE, .size_bytes = status.st_size};
      start_blob(&hash, status.st_size);
      /* A file that is shorter or longer than its size gets a wrong hash. */
      for (ssize_t offset = 0; offset < status.st_size && (length = read(descriptor, content, sizeof content)) > 0;
           offset += length) {
        update_sha1(&hash, content, length);
      }
    } else {
      length = -1;
    }
    close(descriptor);
    if (length < 0) return false;
  }
  blob->content_hash = finish_sha1(&hash);
  return true;
}
