package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RatisMemberTest {
    /** A node's handler halts the process after a bug. Ratis replaces it when its classes are initialized. */
    @Test
    void keepsTheDefaultHandlerOfUncaughtExceptions() throws ClassNotFoundException {
        Class.forName(RatisMember.class.getName());

        assertThat(String.valueOf(Thread.getDefaultUncaughtExceptionHandler())).doesNotContain("org.apache.ratis");
    }
}
