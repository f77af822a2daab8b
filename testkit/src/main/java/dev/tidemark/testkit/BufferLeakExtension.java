package dev.tidemark.testkit;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails a test class if one of Netty's buffers has become unreachable without a release. The root pom registers it for all unit tests, and makes Netty
 * track every buffer. A buffer that outlives its test class fails a later class of the same JVM, so read the stack trace of its allocation.
 */
public final class BufferLeakExtension implements AfterAllCallback {
    private static final BlockingQueue<String> LEAK_REPORTS = new LinkedBlockingQueue<>();

    static {
        ByteBufUtil.setLeakListener((_, accessRecords) -> LEAK_REPORTS.add(accessRecords));
    }

    @Override
    public void afterAll(ExtensionContext context) throws InterruptedException {
        List<String> reports = pollLeakReports();
        if (!reports.isEmpty()) {
            throw new AssertionError(
                    "a ByteBuf was not released; -Dleak.detection.level=paranoid adds its recent accesses:"
                            + String.join("\n", reports));
        }
    }

    /** Returns the allocation sites of the buffers that have leaked since the last call. */
    static List<String> pollLeakReports() throws InterruptedException {
        ReferenceQueue<Object> queue = new ReferenceQueue<>();
        Reference<Object> sentinel = new PhantomReference<>(new Object(), queue);
        try {
            System.gc();
            // The JVM enqueues Netty's references in the same pass as the sentinel.
            queue.remove();
        } finally {
            Reference.reachabilityFence(sentinel);
        }
        // Netty reports leaks only during an allocation.
        ByteBufAllocator.DEFAULT.directBuffer(1).release();
        List<String> reports = new ArrayList<>();
        LEAK_REPORTS.drainTo(reports);
        return reports;
    }
}
