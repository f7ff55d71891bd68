-- Every value is a function of the seed, a key and a salt that differs per column, so files are generated independently.
CREATE MACRO draw_bits(key, salt) AS (hash(xor(hash(key::BIGINT), hash(salt * 1000003 + ${seed}))) >> 1)::BIGINT;
CREATE MACRO draw_fraction(key, salt) AS (draw_bits(key, salt) >> 11) / 4503599627370496::DOUBLE;
CREATE MACRO draw_uniform(key, salt, value_count) AS draw_bits(key, salt) % ceil(value_count)::BIGINT;
-- A power law: 0 is the most frequent value.
CREATE MACRO apply_skew(fraction, value_count) AS floor(value_count * pow(fraction, ${skew}))::BIGINT;
CREATE MACRO draw_skewed(key, salt, value_count) AS apply_skew(draw_fraction(key, salt), value_count);
CREATE MACRO draw_flag(key, salt, probability) AS draw_fraction(key, salt) < probability;
CREATE MACRO draw_element(key, salt, elements) AS elements[1 + draw_skewed(key, salt, len(elements))];
CREATE MACRO draw_nullable(key, salt, value) AS CASE WHEN NOT draw_flag(key, salt, ${null_fraction}) THEN value END;
CREATE MACRO format_syllable(number) AS substr('bdfghklmnprstvwz', 1 + number % 16, 1) || substr('aeiou', 1 + number // 16 % 5, 1);
-- Distinct numbers below 512,000 give distinct words.
CREATE MACRO format_word(number) AS
  format_syllable(number) || format_syllable(number // 80 + number * 7) || if(number < 6400, '', format_syllable(number // 6400));
CREATE MACRO draw_words(key, salt, word_count, separator) AS array_to_string(
  list_transform(
    range(1 + draw_uniform(key, salt, 2 * word_count * ${text_length} - 1)),
    lambda word_index: format_word(draw_skewed(key * 256 + word_index, salt + 1, 60000))),
  separator);
