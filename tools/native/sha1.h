/*
 * SHA-1 (FIPS 180-4) for digest.h, whose users are linked statically. The hash is
 * part of a job's time, so it uses the SHA instructions of x86-64 where the processor has them.
 */
#include <stdint.h>
#include <string.h>

enum { SHA1_BLOCK_BYTES = 64 };

struct sha1 {
  uint32_t state[5];
  uint64_t size_bytes;
  unsigned char block[SHA1_BLOCK_BYTES];
};

static uint32_t rotate_left(uint32_t value, int bit_count) { return value << bit_count | value >> (32 - bit_count); }

static void compress_block_portably(uint32_t *state, const unsigned char *block) {
  uint32_t words[80], a = state[0], b = state[1], c = state[2], d = state[3], e = state[4];
  for (int round = 0; round < 80; round++) {
    if (round < 16) {
      const unsigned char *bytes = block + 4 * round;
      words[round] = (uint32_t)bytes[0] << 24 | bytes[1] << 16 | bytes[2] << 8 | bytes[3];
    } else {
      words[round] = rotate_left(words[round - 3] ^ words[round - 8] ^ words[round - 14] ^ words[round - 16], 1);
    }
    uint32_t term = round < 20   ? ((b & c) | (~b & d)) + 0x5a827999
                    : round < 40 ? (b ^ c ^ d) + 0x6ed9eba1
                    : round < 60 ? ((b & c) | (b & d) | (c & d)) + 0x8f1bbcdc
                                 : (b ^ c ^ d) + 0xca62c1d6;
    uint32_t sum = rotate_left(a, 5) + term + e + words[round];
    e = d, d = c, c = rotate_left(b, 30), b = a, a = sum;
  }
  state[0] += a, state[1] += b, state[2] += c, state[3] += d, state[4] += e;
}

#if defined(__x86_64__) && !defined(SHA1_PORTABLE)
#include <cpuid.h>
#include <immintrin.h>

__attribute__((target("sha,sse4.1"))) static void compress_block_natively(uint32_t *state, const unsigned char *block) {
  const __m128i byte_order = _mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f);
  const __m128i first_abcd = _mm_shuffle_epi32(_mm_loadu_si128((const void *)state), 0x1b);
  const __m128i first_e = _mm_set_epi32((int)state[4], 0, 0, 0);
  __m128i words[4], abcd = first_abcd, previous_abcd = first_abcd;
  /* Each step is four rounds. */
#pragma GCC unroll 20
  for (int step = 0; step < 20; step++) {
    __m128i *current = &words[step % 4];
    *current = step < 4 ? _mm_shuffle_epi8(_mm_loadu_si128((const void *)(block + 16 * step)), byte_order)
                        : _mm_sha1msg2_epu32(
                              _mm_xor_si128(_mm_sha1msg1_epu32(*current, words[(step + 1) % 4]), words[(step + 2) % 4]),
                              words[(step + 3) % 4]);
    __m128i e = step == 0 ? _mm_add_epi32(first_e, *current) : _mm_sha1nexte_epu32(previous_abcd, *current);
    previous_abcd = abcd;
    abcd = step < 5    ? _mm_sha1rnds4_epu32(abcd, e, 0)
           : step < 10 ? _mm_sha1rnds4_epu32(abcd, e, 1)
           : step < 15 ? _mm_sha1rnds4_epu32(abcd, e, 2)
                       : _mm_sha1rnds4_epu32(abcd, e, 3);
  }
  _mm_storeu_si128((void *)state, _mm_shuffle_epi32(_mm_add_epi32(abcd, first_abcd), 0x1b));
  state[4] = (uint32_t)_mm_extract_epi32(_mm_sha1nexte_epu32(previous_abcd, first_e), 3);
}

static void compress_block(uint32_t *state, const unsigned char *block) {
  static int has_instructions = -1;
  if (has_instructions < 0) {
    unsigned eax, ebx, ecx, edx;
    has_instructions = __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) && (ebx & bit_SHA) != 0;
  }
  (has_instructions ? compress_block_natively : compress_block_portably)(state, block);
}
#else
static void compress_block(uint32_t *state, const unsigned char *block) { compress_block_portably(state, block); }
#endif

static void init_sha1(struct sha1 *hash) {
  *hash = (struct sha1){.state = {0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0}};
}

static void update_sha1(struct sha1 *hash, const void *data, size_t length) {
  for (const unsigned char *next = data; length > 0;) {
    size_t offset = hash->size_bytes % SHA1_BLOCK_BYTES;
    size_t count = SHA1_BLOCK_BYTES - offset < length ? SHA1_BLOCK_BYTES - offset : length;
    if (count < SHA1_BLOCK_BYTES) memcpy(hash->block + offset, next, count);
    if (offset + count == SHA1_BLOCK_BYTES) compress_block(hash->state, offset == 0 ? next : hash->block);
    hash->size_bytes += count, next += count, length -= count;
  }
}

/* Returns the first 8 bytes of the hash, in big-endian order. */
static uint64_t finish_sha1(struct sha1 *hash) {
  unsigned char padding[SHA1_BLOCK_BYTES + 8] = {0x80};
  size_t length = SHA1_BLOCK_BYTES - (hash->size_bytes + 8) % SHA1_BLOCK_BYTES;
  for (int shift = 56; shift >= 0; shift -= 8) padding[length++] = (unsigned char)(hash->size_bytes * 8 >> shift);
  update_sha1(hash, padding, length);
  return (uint64_t)hash->state[0] << 32 | hash->state[1];
}
