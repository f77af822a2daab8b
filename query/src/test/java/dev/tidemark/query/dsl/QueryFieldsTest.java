package dev.tidemark.query.dsl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryFieldsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'ids':{'values':['a']}}                                                           | []
            {'bool':{'filter':[{'term':{'a':1}}],'must_not':{'range':{'b':{'gt':1}}}}}         | [a, b]
            {'dis_max':{'queries':[{'constant_score':{'filter':{'exists':{'field':'a.b'}}}}]}} | [a.b]
            {'multi_match':{'query':'1','fields':['a^3','b']}}                                 | [a, b]
            {'rank_feature':{'field':'a'}}                                                     | [a]
            {'more_like_this':{'like':'1','fields':['a']}}                                     | [a]
            {'knn':{'a':{'vector':[1],'k':1,'filter':{'term':{'b':1}}}}}                       | [a, b]
            {'script_score':{'query':{'term':{'a':1}},'script':'doc[~b~].value * _score'}}     | [a, b]
            {'script_score':{'query':{'match_all':{}},'script':{'source':'doc[~b~].size()'}}}  | [b]
            {'more_like_this':{'like':'1'}}                                                    | unknown
            {'multi_match':{'query':'1','fields':['a*']}}                                      | unknown
            {'simple_query_string':{'query':'1'}}                                              | unknown
            {'bool':{'should':[{'term':{'a':1}},{'function_score':{'min_score':1}}]}}          | unknown
            """)
    void findsTheFieldsOfEveryClause(String query, String expected) {
        assertThat(QueryFields.findFieldNames(
                                Json.MAPPER.readTree(query.replace('\'', '"').replace('~', '\'')))
                        .map(String::valueOf)
                        .orElse("unknown"))
                .isEqualTo(expected);
    }
}
