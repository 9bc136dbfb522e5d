package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which proxy the settings choose. Nothing is sent. */
class ProxiesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          http://bank.test;           '';                     true
          http://order_service:8080;  order_service;          false
          http://api.BANK.test;       a.test, Bank.test;      false
          http://bank.test;           .bank.test;             false
          http://api.bank.test;       *.bank.test;            false
          http://piggybank.test;      bank.test;              true
          http://bank.test:81;        bank.test:81;           false
          http://bank.test;           bank.test:81;           true
          http://bank.test;           *;                      false
          h2c://192.0.2.7;            192.0.2.0/24;           false
          h2c://192.0.2.7;            192.0.2.8/29, 2.7;      true
          http://[2001:db8::80];      2001:db8:0::80;         false
          http://[2001:db8::1];       2001:db8::/32;          false
          http://[2001:db8::1];       192.0.2.0/24;           true
          http://localhost:7200;      '';                     false
          http://127.0.0.2;           '';                     false
          http://[::1];               '';                     false
          """)
  void noProxyExempts(String url, String noProxy, boolean proxied) {
    var proxies = new Proxies(Map.of("HTTP_PROXY", "proxy.test:3128", "no_proxy", noProxy));

    assertThat(proxies.of(Target.parse(url)))
        .isEqualTo(proxied ? new Proxy("proxy.test", 3128, null) : null);
  }

  @Test
  void eachSchemeHasItsOwnAndTheJvmsPropertiesComeFirst() {
    var proxies =
        new Proxies(
            Map.of(
                "http_proxy", "http://lower.test:1/",
                "HTTP_PROXY", "http://upper.test:2",
                "https_proxy", "http://variable.test:3",
                "https.proxyHost", "property.test",
                "https.proxyPort", "4",
                "http.nonProxyHosts", "a.test|*.inside.test"));

    assertThat(proxies.of(Target.parse("http://bank.test"))).hasToString("lower.test:1");
    assertThat(proxies.of(Target.parse("h2://bank.test"))).hasToString("property.test:4");
    assertThat(proxies.of(Target.parse("https://erp.inside.test"))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"socks5://ann:secret@proxy.test", "https://proxy.test", "ann:secret@:x"})
  void anUnusableOneIsNeitherBypassedNorQuoted(String url) {
    var proxies = new Proxies(Map.of("https_proxy", url));

    assertThatThrownBy(() -> proxies.of(Target.parse("https://bank.test")))
        .hasMessageContaining("https_proxy")
        .hasMessageNotContaining("secret");
  }
}
