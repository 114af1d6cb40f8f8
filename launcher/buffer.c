/* Growing byte buffers, and the framing of a reply: its result, its size and its data. */
#include "protocol.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct reply_header {
  int32_t result;
  uint32_t data_size;
};

static void *check_allocation(void *memory) {
  if (memory == NULL) {
    fputs("piton: out of memory\n", stderr);
    _exit(EXIT_ERROR);
  }
  return memory;
}

void *allocate_memory(size_t size) { return check_allocation(malloc(size)); }

/* Returns the end of the buffer, after which size bytes are free. */
char *reserve_bytes(struct buffer *buffer, size_t size) {
  if (buffer->bytes == NULL || buffer->capacity - buffer->size < size) {
    buffer->capacity = 2 * buffer->size + size + 1024;
    buffer->bytes = check_allocation(realloc(buffer->bytes, buffer->capacity));
  }
  return buffer->bytes + buffer->size;
}

void append_bytes(struct buffer *buffer, const void *bytes, size_t size) {
  if (size > 0) memcpy(reserve_bytes(buffer, size), bytes, size);
  buffer->size += size;
}

void free_buffer(struct buffer *buffer) {
  free(buffer->bytes);
  *buffer = (struct buffer){0};
}

size_t begin_reply(struct buffer *replies) {
  append_bytes(replies, &(struct reply_header){0}, sizeof(struct reply_header));
  return replies->size;
}

/* start is the result of begin_reply. */
void end_reply(struct buffer *replies, size_t start, int result) {
  struct reply_header header = {result, (uint32_t)(replies->size - start)};
  memcpy(replies->bytes + start - sizeof header, &header, sizeof header);
}
