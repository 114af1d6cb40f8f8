/** Object storage: {@link dev.piton.bucket.Bucket}, on a directory or on S3. */
package dev.piton.bucket;
