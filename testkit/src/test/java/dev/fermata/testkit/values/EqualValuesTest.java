package dev.fermata.testkit.values;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.memory.SoloCluster;
import dev.fermata.testkit.values.Values.Everything;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a read shows can be matched by that value, however a client has spelled it. */
class EqualValuesTest {
  private static final String FOREIGN =
      """
      {'at':'2027-03-01T12:00:00+00:00','zoned':'2027-03-01T11:00:00Z[Europe/Oslo]',
       'opens':'09:00:00.000+01:00','period':'P2W','zone':'UTC+1','weight':0.123456789,'size':'MEDIUM',
       'stops':[{'waits':['PT60M','PT1S','PT1H'],'new':1}],'rates':{'PT60S':0.10000000000000000001},
       'dates':{'1e1':'+02027-03-01'},'months':{'1.50':{'15e-1':'+02027-03'}},
       'payment':{'kind':'card'},'new':true}""";
  private static final String AS_JAVA_WRITES_IT =
      """
      {'at':'2027-03-01T12:00Z','zoned':'2027-03-01T12:00+01:00[Europe/Oslo]',
       'opens':'09:00+01:00','period':'P14D','zone':'UTC+01:00','weight':0.12345679,'size':'m',
       'holder':null,'seats':0,'stops':[{'note':null,'waits':['PT1H','PT1S']}],'rates':{'PT1M':0.1},
       'dates':{'10':'2027-03-01'},'months':{'1.5':{'1.5':'2027-03'}},
       'payment':{'kind':'card','last_four':null}}""";

  /** Each field is close to the one above, but not equal to it. */
  private static final String OTHER =
      """
      {'at':'2027-03-01T13:00+01:00','zoned':'2027-03-01T12:00+01:00[Europe/Rome]',
       'opens':'08:00Z','period':'P%dM','zone':'+01:00','weight':0.1234567,'size':'SMALL',
       'holder':'','seats':1,'stops':[{'note':'','waits':['PT1H','PT1S']}],'rates':{'PT1M':0.2},
       'dates':{'1':'2027-03-01'},'months':{'1.5':{'1.50':'2027-03'}},
       'payment':%s}""";

  private final SoloCluster cluster = new SoloCluster(1, 2, _ -> null);
  private int ids;

  EqualValuesTest() {
    var jar = Program.pack(List.of(Lookups.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void aWorkflowFindsEverySpellingAndNothingElseWithOrWithoutAnIndex(int others) {
    put("slots", FOREIGN);
    put("slots", AS_JAVA_WRITES_IT);
    for (int i = 0; i < others; i++) {
      put(
          "slots",
          OTHER.formatted(i, i % 2 == 0 ? "{'kind':'Cash'}" : "{'kind':'card','last4':'1'}"));
    }

    assertThat(run("slots", json("{'key':''}")).getResult().toStringUtf8())
        .isEqualTo("[2,2,2,2,2,2,2,2,2,2,2,2,2,2,2,2]");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void aRangeSeesEachValueAsItIsReadWithOrWithoutAnIndex(int others) {
    put(
        "parcels",
        """
        {'length':0.10000000000000001,'weight':0.123456789,'size':'MEDIUM',
         'payment':{'kind':'Cash','last_four':'1234'}}""");
    for (int i = 1; i <= others; i++) {
      put("parcels", "{'length':-%d,'weight':%d,'size':'SMALL'}".formatted(i, i));
    }

    assertThat(run("parcels", json("{'key':''}")).getResult().toStringUtf8())
        .isEqualTo("[1,1,1,0,0,0]");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200, 1000})
  void aPathLeadsToTheValueThatIsReadWithOrWithoutAnIndex(int others) {
    put(
        "trips",
        "{'paid':{'kind':'card','last4':'1234'},'rates':{'PT60S':1},'names':{'1e1':'ten'}}");
    put(
        "trips",
        """
        {'payment':{'kind':'card','last_four':'1234'},'seats':0,'rates':{'PT1M':1},
         'names':{'10':'ten'}}""");
    for (int i = 1; i <= others; i++) {
      put(
          "trips",
          """
          {'paid':{'kind':'%s','last4':'%d234'},'seats':%d,'rates':{'PT1S':1},'names':{'1':'ten'}}"""
              .formatted(i == 1 ? "Cash" : "card", i == 1 ? 1 : 3, i));
    }

    assertThat(run("trips", json("{'key':''}")).getResult().toStringUtf8())
        .isEqualTo("[2,2,2,2,2,2]");
  }

  @Test
  void aWorkflowTakesAnyValueThatWasWrittenWithAFurtherField() {
    for (int seed = 0; seed < 100; seed++) {
      var tuple = Encoder.encode(new RandomValues(seed).everything()).toStringUtf8();
      transact("{'put':[{'channel':'all','key':'','tuple':", "{\"new\":1," + tuple.substring(1));
    }
    for (int seed = 99; seed >= 0; seed--) {
      var value = new RandomValues(seed).everything();
      var fetched = run("takeExactly", Encoder.encode(value)).getResult();
      assertThat(Decoder.TUPLE.decode(fetched, Everything.class)).isEqualTo(value);
    }
  }

  @Test
  void aTransactionFindsAndTakesAnyValueAsAReadShowsIt() {
    for (int seed = 0; seed < 100; seed++) {
      var tuple = Encoder.encode(new RandomValues(seed).everything());
      transact("{'put':[{'channel':'all','key':'','tuple':", tuple.toStringUtf8());
    }
    for (int seed = 0; seed < 100; seed++) {
      var shown =
          Json.canonical(Encoder.encode(new RandomValues(seed).everything())).toStringUtf8();
      var exactly = ":[{'channel':'all','key':'','exactly':";

      assertThat(transact("{'absent'" + exactly, shown).getReason()).isEqualTo("no-match");
      assertThat(transact("{'take'" + exactly, shown).getCommitted()).isTrue();
      assertThat(transact("{'absent'" + exactly, shown).getCommitted()).isTrue();
    }
  }

  @Test
  void thousandsOfWholeTuplesAreFoundAbsentOnASmallChannel() {
    assertThat(each("put", "tuple", 30, n -> "{'n':" + n + "}").getCommitted()).isTrue();

    assertThat(each("absent", "exactly", 3_000, n -> "{'n':" + (100 + n) + "}").getReason())
        .isEmpty();
  }

  @Test
  void wholeTuplesAreFoundAbsentOnAChannelThatHasAllItsIndexes() {
    assertThat(each("put", "tuple", 1_000, n -> "{'n':" + n + "}").getCommitted()).isTrue();
    assertThat(each("absent", "match", 24, n -> "{'f" + n + "':1}").getCommitted()).isTrue();

    assertThat(each("absent", "exactly", 40, n -> "{'n':-" + (1 + n) + "}").getReason()).isEmpty();
  }

  /** A transaction with so many operations on one channel. */
  private Ending each(String verb, String field, int count, IntFunction<String> value) {
    var operation = "{'channel':'numbers','key':'','" + field + "':";
    var others = IntStream.range(1, count).mapToObj(n -> operation + value.apply(n) + "},");
    var head = "{'" + verb + "':[" + others.collect(joining()) + operation;
    return transact(head, json(value.apply(0)).toStringUtf8());
  }

  private void put(String channel, String tuple) {
    var head = "{'put':[{'channel':'%s','key':'','tuple':".formatted(channel);
    assertThat(transact(head, json(tuple).toStringUtf8()).getCommitted()).isTrue();
  }

  private Ending transact(String head, String tuple) {
    var body = json(head).concat(ByteString.copyFromUtf8(tuple + "}]}"));
    var clients = cluster.lane().clientService();
    return cluster.<Status>done(then -> clients.transact("t" + ++ids, body, then)).getEnding();
  }

  private Ending run(String type, ByteString input) {
    var id = "w" + ++ids;
    var clients = cluster.lane().clientService();
    cluster.<Status>done(then -> clients.start(id, type, input, "", then));
    var ending = cluster.<Status>done(then -> clients.status(id, 30_000, then)).getEnding();
    assertThat(ending.getCommitted()).as(ending.getDetail()).isTrue();
    return ending;
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
