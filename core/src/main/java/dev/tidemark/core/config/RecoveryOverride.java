package dev.tidemark.core.config;

/** The operator's override of the restart rules. No settings class has it, because a file would apply it to every start. */
public final class RecoveryOverride {
    /**
     * Lets this process's log node and relay finish their first recovery on the answers of a majority, themselves
     * included. It asserts that the disk is current. If it is not, acknowledged writes can be lost and the read point can
     * decrease.
     */
    public static final Setting<Boolean> FORCE_RECOVERY =
            new Setting<>("force_recovery", "false", Boolean::parseBoolean);

    private RecoveryOverride() {}
}
