/** The only users of the AWS SDK. {@link dev.piton.bucket.S3Provider} loads them. */
package dev.piton.s3;
