package bean;

import dev.fermata.spring.CallRefusedException;
import dev.fermata.spring.FermataOperation;
import dev.fermata.spring.FermataService;
import dev.fermata.spring.ServiceCall;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.server.ResponseStatusException;

/** A Spring application with one operation, which ends as its request says. */
@SpringBootApplication(excludeName = "org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration")
public class Bean {
  public record Ask(String what, String text) {}

  public record Told(String text) {}

  @ResponseStatus(HttpStatus.GONE)
  static class Gone extends RuntimeException {}

  @FermataService(name = "desk")
  static class Desk {
    @FermataOperation
    Told act(Ask ask, ServiceCall call) {
      System.out.println("ran " + ask.what());
      return switch (ask.what()) {
        case "refuses" -> throw new CallRefusedException(404, "not here");
        case "status" -> throw new ResponseStatusException(HttpStatus.CONFLICT);
        case "annotated" -> throw new Gone();
        case "throws" -> throw new IllegalStateException("a private message");
        case "errs" -> throw new AssertionError("a private message");
        case "null" -> null;
        case "later" -> {
          System.out.println("token " + call.answerLater());
          yield null;
        }
        default -> new Told(ask.what());
      };
    }
  }

  public static void main(String[] words) {
    SpringApplication.run(Bean.class, words);
  }
}
