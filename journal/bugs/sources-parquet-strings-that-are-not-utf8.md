# A Parquet string that wasn't UTF-8 was stored changed

The Latin-1 bytes of `café` in a string column were stored as `caf` and U+FFFD, and the ingest succeeded. So different keys could become one. CSV refused the same bytes.
Hardwood decodes with `new String(bytes, UTF_8)`, which never fails. A check of our code against its source found that.

A string that has U+FFFD is now encoded again and compared with its stored bytes, and the file is refused with `BAD_ENCODING` if they differ. Other strings pay one `indexOf`.
`ParquetTest.aStringThatIsNotUtf8IsRefused` tries fields, members, items, and a map's keys and values.
