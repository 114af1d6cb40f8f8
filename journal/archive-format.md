# Writing archives

`curl | tar x` is the main job for a container with nothing installed, so the cost of `/v1/archive` matters.

Measured on 300 Java files of Apache Maven (1.6 MB, mean path 101 bytes), as thread processor time per archive, into memory, over
six runs of 100 on a heavily shared machine:

| Step | ms |
|---|---|
| Decompressing and verifying the blobs: the floor | 3.5 to 4.4 |
| Tar with Commons Compress 1.28 | 1.2 to 2.4 |
| Tar with `TarWriter` | 0.15 to 0.21 |
| The whole archive from an in-memory repository, with `TarWriter` | 4.1 to 5.6 |

The guess before measuring was that the library's headers would cost more than the content. They cost a third as much, which
still pays for 100 lines. Commons Compress remains as the reader in the property test. In a profile of a real host, zstd and SHA-256
had about two thirds of the samples and the tar writer about 1%; the host spent 8 to 13 ms of processor time per archive, with the read of
main, the socket writes and compilation. The next gain would be a cache of verified, uncompressed content. It was not built: it trades
memory on a host, and `tar x` itself takes 14 ms.

Long names use ustar's prefix where they fit, which avoids an extra kilobyte for each of the many paths over 100 bytes, and otherwise
GNU long-name entries. Those are raw bytes, whereas readers convert pax names to the locale.

An absent path must be a 404, not a short archive. With one path, nothing is written until the walk reaches a file. With several, the
one fetch has two wants: the trees along the paths, then the content. That keeps it to one call of the repository.
