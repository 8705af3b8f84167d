package io.spinecut.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Table;
import io.spinecut.checker.model.Text;
import io.spinecut.checker.model.Trap;
import io.spinecut.checker.model.Tree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test spoils a good history in one way, and expects exactly that promise to be named. */
class VerifierTest {
  private static final Question QUESTION = new Question(Question.Kind.UP_AND_DOWN, 0);
  private static final Table TABLE = new Table(Table.Kind.WIDE_SORTED, 0);
  private static final List<List<String>> ROWS = TABLE.rows(new Tree(recipe(1)));

  private final List<Event> events = new ArrayList<>();
  private long time;

  VerifierTest() {
    ingest(1, 1);
    query("first", 0, answer(1, 1));
    ingest(2, 2);
  }

  @Test
  void acceptsRetriesLostRepliesAndOldVersions() {
    ingest(2, 2);
    query("first", 0, reply(0, ""));
    query("first", 0, error(503, "CATALOG_UNAVAILABLE", true));
    query("first", 0, answer(1, 1));
    query("old", 1, answer(1, 1));
    events.add(new Event.Ingest("d", "key3", recipe(3), 0, reply(0, "")));
    query("unacknowledged", 0, answer(3, 3));
    events.add(new Event.Listing("d", reply(200, "'versions': [1, 2, 3]")));
    assertBroken();
  }

  @Test
  void acceptsAnOldVersionForAQuerySubmittedBeforeTheIngest() {
    query("slow", 0, reply(0, ""));
    ingest(3, 3);
    query("slow", 0, answer(2, 2));
    assertBroken();
  }

  @Test
  void acceptsTheLossOfAVersionWhoseRemovalGotNoReply() {
    events.add(new Event.Remove("d", 1, reply(0, "")));
    query("q", 1, error(404, "NO_SUCH_VERSION", false));
    assertBroken();
  }

  @Test
  void findsALostVersion() {
    query("q", 1, error(404, "NO_SUCH_VERSION", false));
    assertBroken(Promise.DURABLE);
  }

  @Test
  void findsALostDocumentThatWasStoredAgainAfterItsRemoval() {
    events.add(new Event.Remove("d", 0, reply(200, "'versions': [1, 2]")));
    ingest(3, 3);
    query("q", 0, error(404, "NO_SUCH_DOCUMENT", false));
    assertBroken(Promise.DURABLE);
  }

  @Test
  void findsAVersionMissingFromAListing() {
    events.add(new Event.Listing("d", reply(200, "'versions': [2]")));
    assertBroken(Promise.DURABLE);
  }

  @Test
  void findsANumberGivenTwice() {
    ingest(3, 2);
    assertBroken(Promise.DURABLE);
  }

  @Test
  void findsAnAnswerFromOtherContent() {
    query("q", 0, answer(2, 1));
    assertBroken(Promise.EXACT);
  }

  @Test
  void findsAnotherVersionThanWasAskedFor() {
    query("q", 1, answer(2, 2));
    assertBroken(Promise.EXACT);
  }

  @Test
  void findsAStaleAnswer() {
    query("q", 0, answer(1, 1));
    assertBroken(Promise.FRESH);
  }

  @Test
  void findsARemovedVersionThatCameBack() {
    events.add(new Event.Remove("d", 1, reply(200, "'versions': [1]")));
    query("q", 1, answer(1, 1));
    assertBroken(Promise.FRESH);
  }

  @Test
  void findsVersionsThatFall() {
    ingest(5, 5);
    ingest(4, 4);
    assertBroken(Promise.FRESH);
  }

  @Test
  void findsAVersionMissingForAnIdThatHasAnAnswer() {
    events.add(new Event.Remove("d", 1, reply(0, "")));
    query("q", 1, error(404, "NO_SUCH_VERSION", false));
    query("q", 1, answer(1, 1));
    assertBroken(Promise.ONCE);
  }

  @Test
  void findsAVersionMissingForAnIdThatIsPinnedToIt() {
    query("q", 0, reply(202, "'version': 2"));
    events.add(new Event.Remove("d", 2, reply(200, "'versions': [2]")));
    query("q", 0, error(404, "NO_SUCH_VERSION", false));
    assertBroken(Promise.ONCE);
  }

  @Test
  void findsAnIdThatTookOtherParameters() {
    for (int least : List.of(0, 1)) {
      var question = new Question(Question.Kind.PARAMETERS, least);
      events.add(new Event.Query("d", "q", question, 0, true, reply(202, "'version': 2")));
    }
    assertBroken(Promise.ONCE);
  }

  @Test
  void findsASecondAnswer() {
    query("first", 0, answer(2, 2));
    assertBroken(Promise.ONCE);
  }

  @Test
  void findsAForgottenId() {
    events.add(
        new Event.Query("d", "first", QUESTION, 0, false, error(404, "NO_SUCH_QUERY", false)));
    assertBroken(Promise.ONCE);
  }

  @Test
  void findsAnAnswerToACancelledQuery() {
    events.add(new Event.Cancel("d", "first", reply(200, "'state': 'cancelled'")));
    assertBroken(Promise.ONCE);
  }

  @Test
  void findsAServerError() {
    query("q", 0, error(500, "INTERNAL", false));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS);
  }

  @Test
  void findsAnUploadClosedWithoutARemoval() {
    events.add(new Event.Ingest("d", "key3", recipe(3), 0, error(409, "UPLOAD_CLOSED", false)));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS);
  }

  @Test
  void findsTwoAcknowledgedVersionsOfOneKey() {
    ingest(2, 3);
    assertBroken(Promise.NO_SECOND_VERSION);
  }

  @Test
  void findsASecondVersionThatNobodyWasToldOf() {
    query("q", 0, answer(3, 2));
    assertBroken(Promise.NO_SECOND_VERSION);
  }

  @Test
  void reportsFailedObservationsAndFaultsThatMissed() {
    events.add(new Event.Observation(Promise.BACK_TO_THREE_COPIES, time, false, "two copies"));
    events.add(new Event.Injection("kill", "m1", time, time, false, "it was not running"));
    assertBroken(Promise.BACK_TO_THREE_COPIES, Promise.RUN_IS_MEANINGFUL);
  }

  @Test
  void failsAnEmptyHistory() {
    events.clear();
    assertBroken(Promise.RUN_IS_MEANINGFUL);
  }

  @Test
  void judgesAnExportByItsText() {
    export(1, 1);
    assertBroken();
    export(2, 1);
    assertBroken(Promise.EXACT);
  }

  @Test
  void findsAVersionThatCannotBeExported() {
    events.add(new Event.Export("d", 1, error(404, "NO_SUCH_VERSION", false)));
    assertBroken(Promise.DURABLE);
  }

  @Test
  void findsAPageThatSkipsARow() {
    page(5, 5);
    assertBroken();
    page(5, 6);
    assertBroken(Promise.EXACT);
  }

  @Test
  void acceptsADownloadThatIsResumedAfterItsVersionsRemoval() {
    store();
    download(0, 10, rows(1, 10, ROWS.subList(0, 10)));
    events.add(new Event.Remove("d", 1, reply(200, "'versions': [1]")));
    download(10, 1_000, reply(0, ""));
    download(10, 1_000, error(503, "RESULT_UNAVAILABLE", true));
    download(10, 1_000, rows(1, ROWS.size() - 10, ROWS));
    assertBroken();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"twice", "missing", "swapped", "cut short", "other version", "miscounted"})
  void findsADownloadThatIsNotItsTable(String flaw) {
    List<List<String>> file = new ArrayList<>(ROWS);
    switch (flaw) {
      case "twice" -> file.set(10, file.get(9));
      case "missing" -> file.remove(10);
      case "swapped" -> Collections.swap(file, 9, 10);
      case "cut short" -> file.removeLast();
      default -> {}
    }
    int said = flaw.equals("miscounted") ? 1 : ROWS.size() - 10;
    download(10, 1_000, rows(flaw.equals("other version") ? 2 : 1, said, file));
    assertBroken(Promise.EXACT);
  }

  @Test
  void findsAResultLostBeforeItsRelease() {
    store();
    download(0, 10, error(503, "RESULT_LOST", true));
    assertBroken(Promise.RESULTS_LAST);
  }

  @Test
  void findsAResultThatOnlyLooksLostAfterAPowerCut() {
    store();
    events.add(new Event.Injection("power-cut-all", "all", time + 6, time + 7, true, ""));
    download(0, 10, error(503, "RESULT_LOST", true));
    assertBroken(Promise.RESULTS_LAST);
  }

  @Test
  void findsAResultThatWentWithItsVersion() {
    store();
    events.add(new Event.Remove("d", 1, reply(200, "'versions': [1]")));
    download(0, 10, error(404, "NO_SUCH_VERSION", false));
    assertBroken(Promise.RESULTS_LAST);
  }

  @Test
  void acceptsTheLossOfAResultWhoseReleaseGotNoReply() {
    store();
    events.add(new Event.Release("d", "table", reply(0, "")));
    download(0, 10, error(503, "RESULT_LOST", true));
    assertBroken();
  }

  @Test
  void acceptsExpiryOnlyOfRowsThatAnEarlierReleaseDidNotStore() {
    page(0, 0);
    events.add(new Event.Upgrade(time + 6));
    download(0, 10, error(410, "QUERY_EXPIRED", false));
    assertBroken();
    events.add(new Event.Page("d", 1, "table", TABLE, 0, 3, error(410, "QUERY_EXPIRED", false)));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS);
  }

  @Test
  void findsStoredRowsThatExpiredWithAnUpgrade() {
    page(0, 0);
    store();
    events.add(new Event.Upgrade(time + 6));
    download(0, 10, error(410, "QUERY_EXPIRED", false));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS);
  }

  @Test
  void findsExpiryOfATableAnsweredAfterTheUpgrade() {
    events.add(new Event.Upgrade(time + 6));
    page(0, 0);
    download(0, 10, error(410, "QUERY_EXPIRED", false));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS);
  }

  @Test
  void findsAResultWithTooFewRows() {
    events.add(new Event.Result("d", 1, "table", TABLE, reply(200, "'version': 1, 'rows': 3")));
    assertBroken(Promise.EXACT);
  }

  @ParameterizedTest
  @EnumSource(names = {"LITERALS", "LOOK_UP", "DISTINCT_BY_GROUP", "MEDIANS"})
  void findsTheAnswerToOtherLiterals(Question.Kind kind) {
    Question asked = new Question(kind, 90);
    String other = new Question(kind, -90).answer(new Tree(recipe(1)));
    Reply reply = reply(200, "'version': 1, 'answer': '%s'".formatted(other));
    events.add(new Event.Query("d", "q", asked, 1, true, reply));
    assertBroken(Promise.EXACT);
  }

  @Test
  void findsTwoWinnersOfOneCondition() {
    events.add(new Event.Ingest("d", "key3", recipe(3), 2, reply(201, "'version': 3")));
    assertBroken();
    events.add(new Event.Ingest("d", "key4", recipe(4), 2, reply(201, "'version': 4")));
    assertBroken(Promise.NO_LOST_UPDATE);
  }

  @Test
  void findsAConditionRefusedThoughItHeld() {
    events.add(new Event.Ingest("d", "key3", recipe(3), 1, error(409, "VERSION_MISMATCH", false)));
    assertBroken();
    events.add(new Event.Ingest("d", "key4", recipe(4), 2, error(409, "VERSION_MISMATCH", false)));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS);
  }

  @Test
  void findsRetentionThatKeepsTooMuchOrTooLittle() {
    events.add(new Event.Retain("d", 2, reply(200, "")));
    ingest(3, 3);
    events.add(new Event.Listing("d", reply(200, "'versions': [2, 3]")));
    assertBroken();
    events.add(new Event.Listing("d", reply(200, "'versions': [1, 2, 3]")));
    assertBroken(Promise.FRESH);
    events.add(new Event.Listing("d", reply(200, "'versions': [3]")));
    assertBroken(Promise.FRESH, Promise.DURABLE);
  }

  @Test
  void findsAMalformedSourceThatIsStoredOrRefusedForAnotherByte() {
    Recipe recipe = new Recipe(Recipe.Shape.CHAIN, false, 200, 3, Recipe.Spelling.MALFORMED, false);
    int offset = new Text(recipe).firstError();
    String refusal = "'error': {'code': 'MISMATCHED_TAG', 'message': 'Line 1, byte %d: no match'}";
    events.add(new Event.Ingest("d", "key3", recipe, 0, reply(400, refusal.formatted(offset))));
    assertBroken();
    events.add(new Event.Ingest("d", "key4", recipe, 0, reply(400, refusal.formatted(offset + 1))));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS);
    events.add(new Event.Ingest("d", "key5", recipe, 0, reply(201, "'version': 3")));
    assertBroken(Promise.ONLY_RETRYABLE_ERRORS, Promise.EXACT);
  }

  @Test
  void findsAnErrorAboutAnotherNodeThanTheFirst() {
    Tree tree = new Tree(recipe(1));
    Trap trap =
        IntStream.range(0, Trap.MODULUS)
            .mapToObj(remainder -> new Trap(remainder, false))
            .filter(each -> each.culprit(tree).isPresent())
            .findFirst()
            .orElseThrow();
    long culprit = trap.culprit(tree).orElseThrow();
    String error = "'error': {'code': 'NOT_A_NUMBER', 'message': 'found \\u0027%dx\\u0027'}";
    events.add(new Event.Stumble("d", 1, "q", trap, reply(400, error.formatted(culprit))));
    assertBroken();
    events.add(new Event.Stumble("d", 1, "q", trap, reply(400, error.formatted(culprit + 1))));
    assertBroken(Promise.EXACT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsQuotedNumbersThatAreCountedBesideOthersOrRefusedAlone(boolean mixed) {
    var recipe = new Recipe(Recipe.Shape.BUSHY, true, 2_000, 3, Recipe.Spelling.PLAIN, true);
    events.add(new Event.Ingest("d", "key3", recipe, 0, reply(201, "'version': 3")));
    Tree tree = new Tree(recipe);
    Trap trap =
        IntStream.range(0, Trap.MODULUS)
            .mapToObj(remainder -> new Trap(remainder, true))
            .filter(each -> each.keyCount(tree).isEmpty() == mixed)
            .findFirst()
            .orElseThrow();
    Reply refusal = error(400, "MISLEADING_STRING", false);
    Reply count = reply(200, "'version': 3, 'answer': " + trap.keyCount(tree).orElse(2));
    events.add(new Event.Stumble("d", 3, "q", trap, mixed ? refusal : count));
    assertBroken();
    events.add(new Event.Stumble("d", 3, "q", trap, mixed ? count : refusal));
    assertBroken(Promise.EXACT);
  }

  private void store() {
    events.add(
        new Event.Result(
            "d", 1, "table", TABLE, reply(200, "'version': 1, 'rows': " + ROWS.size())));
  }

  private void download(int offset, int limit, Reply reply) {
    events.add(new Event.Download("d", 1, "table", TABLE, "csv", offset, limit, reply));
  }

  private Reply rows(long version, int rows, List<List<String>> file) {
    return reply(
        200, "'version': %d, 'rows': %d, 'digest': '%s'".formatted(version, rows, Digest.of(file)));
  }

  private void export(long version, int content) {
    String body = "'version': %d, 'digest': '%s'".formatted(version, Digest.of(recipe(content)));
    events.add(new Event.Export("d", version, reply(200, body)));
  }

  private void page(int offset, int firstRow) {
    Table table = new Table(Table.Kind.SORTED, 0);
    List<List<String>> rows = table.rows(new Tree(recipe(1)));
    String body =
        "'version': 1, 'answer': {'offset': %d, 'total': %d, 'rows': %s}"
            .formatted(offset, rows.size(), rows.subList(firstRow, firstRow + 3));
    events.add(new Event.Page("d", 1, "table", table, offset, 3, reply(200, body)));
  }

  private void assertBroken(Promise... promises) {
    Verdict verdict = new Verdict();
    Verifier.verify(events, verdict);
    assertThat(verdict.broken()).as("%s", verdict).containsExactlyInAnyOrder(promises);
  }

  private static Recipe recipe(int content) {
    return new Recipe(Recipe.Shape.CATERPILLAR, false, 200, content);
  }

  private void ingest(int content, long version) {
    events.add(
        new Event.Ingest(
            "d", "key" + content, recipe(content), 0, reply(201, "'version': " + version)));
  }

  private void query(String id, long version, Reply reply) {
    events.add(new Event.Query("d", id, QUESTION, version, true, reply));
  }

  private Reply answer(long version, int content) {
    return reply(
        200,
        "'version': %d, 'query': '%s', 'answer': '%s'"
            .formatted(version, QUESTION.text(false), QUESTION.answer(new Tree(recipe(content)))));
  }

  private Reply error(int status, String code, boolean retryable) {
    return reply(status, "'error': {'code': '%s', 'retryable': %s}".formatted(code, retryable));
  }

  private Reply reply(int status, String fields) {
    try {
      time += 10;
      return new Reply(
          "c1",
          time,
          time + 5,
          status,
          new ObjectMapper().readTree("{" + fields.replace('\'', '"') + "}"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
