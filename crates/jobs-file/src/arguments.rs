//! Splits a command line into arguments.

/// Why a text is no list of arguments.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArgumentsError {
    #[error("the quote {0} is not closed")]
    OpenQuote(char),
    #[error(
        "no shell reads the arguments, so {0:?} has no effect; remove it, or quote it if the program expects it"
    )]
    ShellSyntax(char),
    #[error("the arguments have the control character {0:?}")]
    ControlCharacter(char),
}

/// The arguments of a command line.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Arguments {
    pub words: Vec<String>,
    /// The command line without what it quotes, which is meant exactly as written.
    pub(crate) unquoted_text: String,
}

/// Whitespace separates arguments, except between single or double quotes. Whatever else a shell would
/// interpret is refused, so an accepted text gives a program the same arguments as it would there.
impl std::str::FromStr for Arguments {
    type Err = ArgumentsError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (mut arguments, mut word, mut quote) = (Self::default(), None::<String>, None);
        for character in text.chars() {
            match (quote, character) {
                (_, character) if character.is_control() && character != '\t' => {
                    return Err(ArgumentsError::ControlCharacter(character));
                }
                (Some(open), _) if open == character => quote = None,
                (None, '<' | '>' | '|' | '&' | ';' | '*' | '“' | '”' | '‘' | '’' | '„')
                | (None | Some('"'), '$' | '`' | '\\') => {
                    return Err(ArgumentsError::ShellSyntax(character));
                }
                (None, '#' | '~') if word.is_none() => {
                    return Err(ArgumentsError::ShellSyntax(character));
                }
                (Some(_), _) => word.get_or_insert_default().push(character),
                (None, '\'' | '"') => {
                    (quote, word) = (Some(character), Some(word.unwrap_or_default()))
                }
                (None, _) => {
                    arguments.unquoted_text.push(character);
                    match character.is_whitespace() {
                        true => arguments.words.extend(word.take()),
                        false => word.get_or_insert_default().push(character),
                    }
                }
            }
        }
        arguments.words.extend(word);
        quote.map_or(Ok(arguments), |quote| Err(ArgumentsError::OpenQuote(quote)))
    }
}
