package dev.tidemark.core.record;

import dev.tidemark.core.record.ExternalVersion.Origin;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Encodes an {@link ExternalVersion} as a code in bits 3 to 5 of a format's header byte, and for some codes its distance
 * below {@code _version} as a variable-length integer. An id whose writes all have an external version, or all lack one,
 * takes no further byte. Releases before 0.4.0 wrote code 0.
 *
 * <p>The other bits belong to the format, whose reader must reject those that it does not know.
 */
public final class ExternalVersionCodec {
    public static final int MAX_DISTANCE_BYTES = 9;

    private static final int CODE_SHIFT = 3;
    private static final int CODE_MASK = 7 << CODE_SHIFT;
    private static final int IMPLIED_CODE = 0;
    private static final int NONE_CODE = 1;
    private static final int FIRST_DISTANCE_CODE = 2;

    /** In the order of their codes, from {@link #FIRST_DISTANCE_CODE} on. */
    private static final List<Origin> ORIGINS = List.of(
            Origin.LAST_WRITE, Origin.EARLIER_PUT, Origin.EARLIER_DELETE, Origin.LOST_DELETE, Origin.INEXACT_PUT);

    private ExternalVersionCodec() {}

    /** Returns {@code header} with the code of {@code externalVersion}. */
    public static byte addCode(byte header, long version, ExternalVersion externalVersion) {
        return (byte) (header | (computeCode(version, externalVersion) << CODE_SHIFT));
    }

    public static byte removeCode(byte header) {
        return (byte) (header & ~CODE_MASK);
    }

    /** Writes nothing if the code determines {@code externalVersion}. */
    public static void writeDistance(DataOutput output, long version, ExternalVersion externalVersion)
            throws IOException {
        if (computeCode(version, externalVersion) >= FIRST_DISTANCE_CODE) {
            output.writeVLong(version - externalVersion.value());
        }
    }

    /** Reads what {@link #writeDistance} wrote. */
    public static ExternalVersion readExternalVersion(DataInput input, byte header, long version) throws IOException {
        int code = (header & CODE_MASK) >> CODE_SHIFT;
        return switch (code) {
            case IMPLIED_CODE -> ExternalVersion.ofLastWrite(version);
            case NONE_CODE -> ExternalVersion.NONE;
            default -> new ExternalVersion(version - input.readVLong(), ORIGINS.get(code - FIRST_DISTANCE_CODE));
        };
    }

    private static int computeCode(long version, ExternalVersion externalVersion) {
        if (externalVersion.isImpliedBy(version)) {
            return IMPLIED_CODE;
        }
        return externalVersion.equals(ExternalVersion.NONE)
                ? NONE_CODE
                : FIRST_DISTANCE_CODE + ORIGINS.indexOf(externalVersion.origin());
    }
}
