package dev.tidemark.mapping;

/** The analysis of a stored document exceeds the step limit of a rebuild. It must fail that rebuild, and not decide what is indexed. */
public final class StepLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StepLimitException(String message) {
        super(message);
    }
}
