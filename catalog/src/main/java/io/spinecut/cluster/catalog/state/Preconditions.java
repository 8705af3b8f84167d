package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;

/**
 * Checks that a user's change is still in order when its command is applied. That can be any time
 * after a coordinator checked it, and after its client has given up and gone on to other things.
 */
final class Preconditions {
  private final Timeline timeline;
  private final Members members;
  private final PlacementRecords placements;
  private final Documents documents;
  private final Uploads uploads;
  private final TokenTable tokens;

  Preconditions(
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
    if (timeline.isFormat8()) {
      command.getCommit().getJoinedList().stream()
          .map(Command.Joined::getTokenId)
          .filter(id -> !id.isEmpty())
          .forEach(this::checkNotRevoked);
    }
    if (!command.hasPrecondition()) {
      return;
    }
    Precondition precondition = command.getPrecondition();
    checkNotRevoked(precondition.getTokenId());
    switch (command.getActionCase()) {
      case REMOVE -> {
        Command.VersionName removal = command.getRemove();
        checkRemoval(precondition, removal);
        if (!removal.getForce()) {
          documents.checkSharedAppendsStay(removal.getDocument(), removal.getNumber());
        }
      }
      case ON_PURGE ->
          checkRemoval(
              precondition,
              Command.VersionName.newBuilder()
                  .setDocument(command.getOnPurge().getDocument())
                  .build());
      case RESTORE -> {
        String name = command.getRestore().getDocument();
        checkUnchanged(precondition, name, documents.changedRevision(name));
      }
      case SET_RETENTION -> {
        String name = command.getSetRetention().getDocument();
        checkUnchanged(precondition, name, documents.changedRevision(name));
        // If-Match can't tell which of two retentions on one version was sent first.
        if (precondition.getTicket().isEmpty()
            && documents.undercutsNewRetention(command.getSetRetention())) {
          throw Refusals.ticketRequired(name, command.getSetRetention().getKeepVersions());
        }
      }
      case ABORT_UPLOAD -> checkUnused(precondition, command.getAbortUpload().getUploadId());
      case END_RESULTS ->
          command.getEndResults().getIdsList().forEach(id -> checkUnused(precondition, id));
      case SET_MEMBER_STATE -> unchangedMember(precondition, command.getSetMemberState().getId());
      case REMOVE_MEMBER -> {
        Member member = unchangedMember(precondition, command.getRemoveMember());
        MemberStates.checkRetired(member, placements.areOn(member.getDiskId()));
      }
      default -> {}
    }
  }

  private void checkNotRevoked(String tokenId) {
    if (tokens.get(tokenId).map(Token::getRevoked).orElse(true)) {
      throw Refusals.tokenInvalid();
    }
  }

  private void checkUnused(Precondition precondition, String uploadId) {
    uploads
        .get(uploadId)
        .filter(upload -> upload.getState() == Upload.State.OPEN)
        .ifPresent(open -> checkUnchanged(precondition, open.getId(), open.getUsedRevision()));
  }

  private void checkRemoval(Precondition precondition, Command.VersionName removal) {
    String name = removal.getDocument();
    long changed =
        removal.getNumber() == 0
            ? Math.max(documents.changedRevision(name), uploads.begunRevision(name))
            : documents.acknowledgedRevision(name, removal.getNumber());
    checkUnchanged(precondition, name, changed);
  }

  private Member unchangedMember(Precondition precondition, String id) {
    Member member = members.existing(id);
    checkUnchanged(precondition, id, member.getOrderedRevision());
    return member;
  }

  private void checkUnchanged(Precondition precondition, String name, long changedRevision) {
    if (precondition.getEpoch() != timeline.epoch()
        || changedRevision > precondition.getRevision()) {
      throw Refusals.conflict(
          Refusals.OVERTAKEN,
          "'" + name + "' has changed since this request was made, so it was not carried out.");
    }
  }
}
