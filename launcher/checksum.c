/* A checksum of a stream, which does not depend on how the stream is divided. It is not cryptographic. */
#define _GNU_SOURCE
#include "protocol.h"

#include <string.h>

/* Each step is a bijection of the hash, so a change within one word always shows. */
static uint64_t mix_word(uint64_t hash, const char *bytes) {
  uint64_t word;
  memcpy(&word, bytes, sizeof word);
  hash = (hash ^ word) * 0x9e3779b97f4a7c15u;
  return hash ^ hash >> 32;
}

void update_checksum(struct checksum *checksum, const char *bytes, size_t size) {
  enum { WORD_BYTES = sizeof checksum->tail };
  for (const char *end = bytes + size; bytes < end;) {
    if (checksum->size % WORD_BYTES == 0 && end - bytes >= WORD_BYTES) {
      uint64_t hash = checksum->hash;
      const char *start = bytes;
      for (; end - bytes >= WORD_BYTES; bytes += WORD_BYTES) hash = mix_word(hash, bytes);
      checksum->hash = hash;
      checksum->size += (uint64_t)(bytes - start);
    } else {
      checksum->tail[checksum->size++ % WORD_BYTES] = *bytes++;
      if (checksum->size % WORD_BYTES == 0) checksum->hash = mix_word(checksum->hash, checksum->tail);
    }
  }
}

bool are_checksums_equal(const struct checksum *first, const struct checksum *second) {
  return first->size == second->size && first->hash == second->hash &&
         memcmp(first->tail, second->tail, first->size % sizeof first->tail) == 0;
}
