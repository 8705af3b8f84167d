package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Expr.Relation;
import io.spinecut.reference.evaluator.Values.Special;
import io.spinecut.tree.JsonType;
import java.util.Optional;

/** One relation between two atoms, by the table in docs/reference/values.md. */
record Comparison(Relation relation) {
  boolean holds(Object left, Object right) {
    if (left instanceof Untyped first) {
      return right instanceof Untyped second ? ofNodes(first, second) : ofNode(first, right);
    }
    return right instanceof Untyped ? mirrored().holds(right, left) : ofTyped(left, right);
  }

  boolean holdsFor(int order) {
    return switch (relation) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private boolean ofTyped(Object left, Object right) {
    Moment.refuseDayBesideOffset(left, right);
    int order = Values.order(left, right);
    return left instanceof Special || right instanceof Special
        ? relation == Relation.NOT_EQUAL
        : holdsFor(order);
  }

  /** A missing value is in no relation. */
  private boolean ofConverted(Optional<?> left, Optional<?> right) {
    return left.isPresent() && right.isPresent() && ofTyped(left.get(), right.get());
  }

  private boolean ofNode(Untyped value, Object typed) {
    if (value.type() == JsonType.OBJECT) {
      return unequal(value);
    }
    value.scalar();
    Optional<Object> other = Optional.of(typed);
    return switch (typed) {
      case String string when value.type() == JsonType.NUMBER && !string.equals(value.text()) ->
          unequal(value);
      case String _ when value.type() == JsonType.NUMBER -> !unequal(value);
      case String string when isEquality() && value.type() == JsonType.STRING ->
          ofTyped(StringRule.instant(value.text()), StringRule.instant(string));
      case String string -> ofTyped(value.text(), string);
      case Boolean _ when value.type() == JsonType.NONE || value.type() == JsonType.BOOLEAN ->
          ofConverted(value.asBoolean(), other);
      case Boolean _ when value.text().matches("True|False|TRUE|FALSE") ->
          throw value.fault("TYPE_ERROR", "a string that spells a Boolean");
      case Boolean _ -> !value.isBlank() && unequal(value);
      case Moment moment -> ofConverted(Moment.cast(value, moment.hasTime()), other);
      case Period period -> ofConverted(Period.cast(value, period.isMonths()), other);
      default -> ofConverted(value.asNumber(), other);
    };
  }

  private boolean ofNodes(Untyped left, Untyped right) {
    if (left.isContainer() || right.isContainer()) {
      Untyped container = left.isContainer() ? left : right;
      if (container.type() == JsonType.ARRAY || left.isContainer() == right.isContainer()) {
        container.scalar();
      }
      return unequal(container);
    }
    if (left.type() == JsonType.BOOLEAN || right.type() == JsonType.BOOLEAN) {
      Untyped other = left.type() == JsonType.BOOLEAN ? right : left;
      if (other.type() == JsonType.STRING && spellsTruth(other.text())) {
        throw other.fault("TYPE_ERROR", "a string that spells a Boolean");
      }
      return left.type() == right.type()
          ? ofConverted(left.asBoolean(), right.asBoolean())
          : !left.isBlank()
              && !right.isBlank()
              && unequal(left.type() == JsonType.BOOLEAN ? left : right);
    }
    if (left.type() == JsonType.NULL || right.type() == JsonType.NULL) {
      return false;
    }
    if (left.type() == JsonType.NUMBER || right.type() == JsonType.NUMBER) {
      return ofConverted(left.asNumber(), right.asNumber());
    }
    if (left.type() != JsonType.STRING && right.type() != JsonType.STRING) {
      return ofTyped(left.text(), right.text());
    }
    return isEquality()
        ? ofTyped(StringRule.instant(left.text()), StringRule.instant(right.text()))
        : ofTyped(StringRule.clock(left.text()), StringRule.clock(right.text()));
  }

  static boolean spellsTruth(String text) {
    return text.matches("[tT]rue|[fF]alse|TRUE|FALSE");
  }

  /** Values of different types are unequal, and have no order. */
  private boolean unequal(Untyped culprit) {
    if (!isEquality()) {
      throw culprit.fault("TYPE_ERROR", "of a type that has no order with the other side's");
    }
    return relation == Relation.NOT_EQUAL;
  }

  private boolean isEquality() {
    return relation == Relation.EQUAL || relation == Relation.NOT_EQUAL;
  }

  private Comparison mirrored() {
    return new Comparison(
        switch (relation) {
          case EQUAL, NOT_EQUAL -> relation;
          case LESS -> Relation.GREATER;
          case LESS_OR_EQUAL -> Relation.GREATER_OR_EQUAL;
          case GREATER -> Relation.LESS;
          case GREATER_OR_EQUAL -> Relation.LESS_OR_EQUAL;
        });
  }
}
