package dev.tidemark.rig.local;

public final class ShutdownHooks {
    private ShutdownHooks() {}

    /** Does nothing if the JVM is already shutting down. */
    public static void removeHook(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException shuttingDown) {
            // The hook is running.
        }
    }
}
