package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Mandate;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;

/**
 * Checks that a user's change is still in order when its command is applied. That can be any time
 * after a coordinator checked it, and after its client has given up and gone on to other things.
 */
final class Mandates {
  private final Timeline timeline;
  private final Members members;
  private final PlacementRecords placements;
  private final Documents documents;
  private final Uploads uploads;
  private final TokenTable tokens;

  Mandates(
      Timeline timeline,
      Members members,
      PlacementRecords placements,
      Documents documents,
      Uploads uploads,
      TokenTable tokens) {
    this.timeline = timeline;
    this.members = members;
    this.placements = placements;
    this.documents = documents;
    this.uploads = uploads;
    this.tokens = tokens;
  }

  void check(Command command) {
    if (command.hasRevokeToken()) {
      tokens.checkNotLastAdmin(command.getRevokeToken());
    }
    if (!command.hasMandate()) {
      return;
    }
    Mandate mandate = command.getMandate();
    if (tokens.get(mandate.getTokenId()).map(Token::getRevoked).orElse(true)) {
      throw Refusals.tokenInvalid();
    }
    switch (command.getActionCase()) {
      case REMOVE -> checkRemoval(mandate, command.getRemove());
      case ON_PURGE ->
          checkRemoval(
              mandate,
              Command.VersionName.newBuilder()
                  .setDocument(command.getOnPurge().getDocument())
                  .build());
      case SET_RETENTION -> {
        String name = command.getSetRetention().getDocument();
        checkUnchanged(mandate, name, documents.changedRevision(name));
        // If-Match can't tell which of two retentions on one version was sent first.
        if (mandate.getTicket().isEmpty()
            && documents.undercutsNewRetention(command.getSetRetention())) {
          throw Refusals.ticketRequired(name, command.getSetRetention().getKeepVersions());
        }
      }
      case ABORT_UPLOAD -> checkUnused(mandate, command.getAbortUpload().getUploadId());
      case END_RESULTS ->
          command.getEndResults().getIdsList().forEach(id -> checkUnused(mandate, id));
      case SET_MEMBER_STATE -> unchangedMember(mandate, command.getSetMemberState().getId());
      case REMOVE_MEMBER -> {
        Member member = unchangedMember(mandate, command.getRemoveMember());
        MemberStates.checkRetired(member, placements.areOn(member.getDiskId()));
      }
      default -> {}
    }
  }

  private void checkUnused(Mandate mandate, String uploadId) {
    uploads
        .get(uploadId)
        .filter(upload -> upload.getState() == Upload.State.OPEN)
        .ifPresent(open -> checkUnchanged(mandate, open.getId(), open.getUsedRevision()));
  }

  private void checkRemoval(Mandate mandate, Command.VersionName removal) {
    String name = removal.getDocument();
    long changed =
        removal.getNumber() == 0
            ? Math.max(documents.changedRevision(name), uploads.begunRevision(name))
            : documents.acknowledgedRevision(name, removal.getNumber());
    checkUnchanged(mandate, name, changed);
  }

  private Member unchangedMember(Mandate mandate, String id) {
    Member member = members.existing(id);
    checkUnchanged(mandate, id, member.getOrderedRevision());
    return member;
  }

  private void checkUnchanged(Mandate mandate, String name, long changedRevision) {
    if (mandate.getEpoch() != timeline.epoch() || changedRevision > mandate.getRevision()) {
      throw Refusals.conflict(
          Refusals.OVERTAKEN,
          "'" + name + "' has changed since this request was made, so it was not carried out.");
    }
  }
}
