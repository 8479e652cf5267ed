package dev.baton.block;

/** The type of a column's values. The order of the constants is part of the format. */
public enum ValueType {
  STRING(0),
  LONG(1),
  DOUBLE(2),
  /** Read as longs: 0 is false and 1 is true. */
  BOOLEAN(3),
  /** The text of any JSON value that the other types cannot hold; read like a string. */
  JSON(4);

  private static final ValueType[] BY_CODE = values();

  final int code;

  ValueType(int code) {
    this.code = code;
  }

  static ValueType fromCode(int code) {
    return BY_CODE[code];
  }

  /** Returns whether values are codes into a {@link StringDictionary}. */
  public boolean hasDictionary() {
    return this == STRING || this == JSON;
  }
}
