package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class UpdateBodyTest {
    private static final byte[] BODY =
            "{\"doc\" : {\"a\":[1,{\"b\":\"}\\\"\"}]},\n\"upsert\":{\"c\":null}, \"detect_noop\":false}"
                    .getBytes(UTF_8);

    @Property(tries = 5_000)
    void agreesWithTheTreeOfAnEditedBodyOrGivesStatus400(
            @ForAll @IntRange(max = 200) int offset, @ForAll byte replacement) {
        byte[] body = BODY.clone();
        body[offset % body.length] = replacement;
        try {
            UpdateBody update = UpdateBody.parseBody(body);
            assertThat(Json.MAPPER.readTree(update.edit().buildSuppliedValues()))
                    .isEqualTo(Json.MAPPER.readTree(body).get("doc"));
            assertThat(Json.MAPPER.readTree(update.upsert()))
                    .isEqualTo(Json.MAPPER.readTree(body).get("upsert"));
        } catch (ApiException e) {
            assertThat(e.getStatus()).isEqualTo(400);
        }
    }
}
