package io.spinecut.client;

import java.util.List;
import java.util.Optional;

/** A cluster's health. {@code json} has every member of the reply. */
public record ClusterStatus(JsonObject json) {
  /** A node; its state is up, down, draining or drained. */
  public record Member(String id, String role, String machine, String state) {}

  /** One line that says whether any data is at risk. */
  public String summary() {
    return json.text("summary");
  }

  public boolean dataAtRisk() {
    return json.flag("dataAtRisk");
  }

  public boolean acceptsIngest() {
    return json.flag("acceptsIngest");
  }

  /** The ID of the catalog's leader, if it has one. */
  public Optional<String> leader() {
    return json.object("catalog").optionalText("leader").filter(id -> !id.isEmpty());
  }

  /** Whether the catalog has this release's format, which updates and projections need. */
  public boolean isUpgraded() {
    return json.object("catalog").flag("upgraded");
  }

  /** Whether some worker has just started, and is not yet at its full speed. */
  public boolean isWarming() {
    return json.objects("nodes").stream().anyMatch(node -> node.flag("warming"));
  }

  public List<Member> nodes() {
    return json.objects("nodes").stream()
        .map(n -> new Member(n.text("id"), n.text("role"), n.text("machine"), n.text("state")))
        .toList();
  }
}
