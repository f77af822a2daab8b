/**
 * The postings format of text and keyword fields, which searches read directly from mapped files. See
 * journal/mapped-postings.md.
 */
package dev.tidemark.index.postings;
