/** Reads that the queries share: revisions, draft stacks, trees and blobs, in bounded memory. */
package dev.piton.query.read;
