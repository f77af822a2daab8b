package dev.tidemark.core.settings;

import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.SettingRegistry;
import java.util.List;

/** The settings of every module. */
public final class KnownSettings {
    public static final SettingRegistry REGISTRY = new SettingRegistry(List.of(
            CoreSettings.class,
            TransportSettings.class,
            ChannelSettings.class,
            IndexSettings.class,
            SearchSettings.class,
            GatewaySettings.class,
            HomeSettings.class,
            ConsensusSettings.class));

    private KnownSettings() {}
}
