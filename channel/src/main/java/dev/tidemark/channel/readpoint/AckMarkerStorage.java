package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.Disk;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the processes of one boot of a machine share.
 *
 * @param disk the acknowledgement marker directory, or null if there is none
 * @param nanoClock monotonic, and comparable between those processes, as {@link System#nanoTime} is on Linux
 */
public record AckMarkerStorage(@Nullable Disk disk, LongSupplier nanoClock) {}
