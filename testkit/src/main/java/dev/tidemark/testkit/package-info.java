/** The seeds and the leak check that the tests of several modules share. */
package dev.tidemark.testkit;
