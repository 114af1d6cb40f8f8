/** Serves a repository to Git clients. It knows Git's protocol, and no HTTP library. */
package dev.piton.remote;
