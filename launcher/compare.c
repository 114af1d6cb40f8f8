/*
 * Compares one directory with what a workspace's index lists, so that the host receives no status
 * of an unchanged file. ExpectedChildren.java specifies the data. Thread-safe.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <string.h>

enum { EQUAL, EQUAL_FILES, DIFFERENT };

/* As FileStatus.mixValue. */
static uint64_t mix_value(uint64_t hash, uint64_t value) {
  uint64_t mixed = hash + value;
  mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9u;
  mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111ebu;
  return mixed ^ (mixed >> 31);
}

/* As FileStatus.computeFingerprint. */
static uint64_t compute_fingerprint(uint64_t seed, const struct file_status *status) {
  uint64_t values[] = {status->inode, status->size, status->mode, (uint64_t)status->modified_nanos,
                       (uint64_t)status->changed_nanos};
  for (size_t index = 0; index < LENGTH(values); index++) seed = mix_value(seed, values[index]);
  return seed >> 1 | 1;
}

static uint64_t hash_name(const char *name) {
  uint64_t hash = 0xcbf29ce484222325u;
  for (; *name != '\0'; name++) hash = (hash ^ (unsigned char)*name) * 0x100000001b3u;
  return mix_value(hash, 0);
}

static uint64_t read_number(const char *bytes) {
  uint64_t value;
  memcpy(&value, bytes, sizeof value);
  return value;
}

/* The data ends with a NUL beyond its size. The reply is only scratch space. */
int compare_directory(int directory, const char *data, size_t size, struct buffer *reply) {
  if (size < 2 * sizeof(uint64_t)) return -EINVAL;
  for (size_t offset = 2 * sizeof(uint64_t); offset + sizeof(uint64_t) < size;) {
    const char *name = data + offset + sizeof(uint64_t);
    struct file_status status;
    if (!is_legal_name(name) || read_status(directory, name, &status) != 0 || status.flags & (STATUS_MOUNT_ROOT | STATUS_MAY_BE_MAPPED) ||
        compute_fingerprint(read_number(data), &status) != read_number(data + offset)) {
      return DIFFERENT;
    }
    offset += sizeof(uint64_t) + strlen(name) + 1;
  }
  size_t start = reply->size;
  int result = list_directory(directory, false, reply);
  uint64_t sum = 0;
  for (size_t offset = start; offset < reply->size; offset += strlen(reply->bytes + offset) + 1) {
    sum += hash_name(reply->bytes + offset);
  }
  reply->size = start;
  return result < 0 ? result : sum == read_number(data + sizeof(uint64_t)) ? EQUAL : EQUAL_FILES;
}
