package dev.tidemark.cli;

import dev.tidemark.channel.ChannelSettings;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.SettingRegistry;
import dev.tidemark.gateway.GatewaySettings;
import dev.tidemark.home.HomeSettings;
import dev.tidemark.home.consensus.ConsensusSettings;
import dev.tidemark.index.IndexSettings;
import dev.tidemark.index.search.SearchSettings;
import dev.tidemark.transport.TransportSettings;
import java.util.List;

/** The settings of every module. */
final class KnownSettings {
    static final SettingRegistry REGISTRY = new SettingRegistry(List.of(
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
