package dev.tidemark.index.vector;

/**
 * The difference between a vector and an origin, approximated by {@code scale} times {@code codes}.
 *
 * @param norm the length of the exact difference
 * @param error the distance between the exact difference and its approximation
 */
@SuppressWarnings("ArrayRecordComponent")
record QuantizedVector(byte[] codes, float scale, float norm, float error) {
    static QuantizedVector quantizeDifference(float[] vector, float[] origin) {
        float maxElement = Byte.MAX_VALUE * Float.MIN_NORMAL;
        for (int i = 0; i < vector.length; i++) {
            maxElement = Math.max(maxElement, Math.abs(vector[i] - origin[i]));
        }
        float scale = maxElement / Byte.MAX_VALUE;
        double inverseScale = 1.0 / scale;
        byte[] codes = new byte[vector.length];
        double squareNorm = 0;
        double squareError = 0;
        for (int i = 0; i < vector.length; i++) {
            double element = (double) vector[i] - origin[i];
            double code = Math.rint(element * inverseScale);
            double error = element - code * scale;
            codes[i] = (byte) code;
            squareNorm += element * element;
            squareError += error * error;
        }
        return new QuantizedVector(codes, scale, (float) Math.sqrt(squareNorm), (float) Math.sqrt(squareError));
    }
}
