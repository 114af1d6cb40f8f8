/**
 * The Git objects that stand for changesets, trees and blobs. Git ids are public and permanent, so
 * no change here may alter a byte of any object.
 */
package dev.piton.model.git;
