package dev.tidemark.home.consensus.ratis;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;

/** The phase of a membership change in which a new member copies the log, and no entry records the change yet. */
final class RatisStaging {
    private RatisStaging() {}

    /** Ends that phase, if it is in progress, as Ratis does after a timeout. It has no public call for that. */
    static void abortStaging(RaftServer.Division division) {
        // The leader's event thread holds this monitor while it ends the phase.
        synchronized (division) {
            Object role = RatisShutdown.readField(division, "role");
            Object leaderState = ((AtomicReference<?>) RatisShutdown.readField(role, "leaderState")).get();
            if (leaderState == null) {
                return;
            }
            try {
                Field field = leaderState.getClass().getDeclaredField("stagingState");
                field.setAccessible(true);
                Object staging = field.get(leaderState);
                if (staging != null) {
                    Class<?> reasonType = Class.forName(leaderState.getClass().getName() + "$BootStrapProgress");
                    Method method = staging.getClass().getDeclaredMethod("fail", reasonType);
                    method.setAccessible(true);
                    method.invoke(staging, reasonType.getEnumConstants()[0]);
                }
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot call ConfigurationStagingState.fail in this version of Ratis", e);
            }
        }
    }
}
