package dev.tidemark.tools.setup;

import dev.tidemark.channel.ChannelSettings;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.SettingRegistry;
import dev.tidemark.gateway.config.GatewaySettings;
import dev.tidemark.home.config.HomeSettings;
import dev.tidemark.home.consensus.ConsensusSettings;
import dev.tidemark.index.config.IndexSettings;
import dev.tidemark.index.config.SearchSettings;
import dev.tidemark.transport.TransportSettings;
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
