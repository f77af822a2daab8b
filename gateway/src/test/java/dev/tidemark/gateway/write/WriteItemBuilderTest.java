package dev.tidemark.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Settings;
import dev.tidemark.protocol.home.WriteOperation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteItemBuilderTest {
    @ParameterizedTest
    @EnumSource
    void dropsTheMatchDeletedVersionOnlyFromACreate(WriteOperation.Type type) {
        WriteItemBuilder builder = new WriteItemBuilder(type, "items", "1");
        builder.setOption("version", "-4");
        WriteItem item = builder.buildItem(0, 2, WriteItemBuilder.Limits.of(Settings.DEFAULTS));
        assertThat(item.condition() == null).isEqualTo(type == WriteOperation.Type.CREATE);
    }
}
